use std::panic::AssertUnwindSafe;

use futures::FutureExt;
use model::{Error, Result};

/// A bug in binding or planning fails one statement. That also drops its transaction, which is all that it could have
/// left half changed. Work that `model::interrupt::stop` has ended gives its reason.
pub fn catch_panic<T>(work: impl Future<Output = Result<T>>) -> impl Future<Output = Result<T>> {
    AssertUnwindSafe(work).catch_unwind().map(|caught| {
        caught.unwrap_or_else(|panic| {
            if let Some(reason) = panic.downcast_ref::<Error>() {
                return Err(reason.clone());
            }
            let text = panic.downcast_ref::<String>().map(String::as_str).or(panic.downcast_ref::<&str>().copied());
            Err(Error::internal(format!("a statement panicked: {}", text.unwrap_or("no message"))))
        })
    })
}

#[cfg(test)]
mod tests {
    use model::SqlState;

    use super::*;

    #[tokio::test]
    async fn a_panic_is_an_internal_error() {
        let error = catch_panic::<()>(async { panic!("no plan") }).await.unwrap_err();
        assert_eq!(error.state, SqlState::INTERNAL_ERROR);
        assert!(format!("{error:?}").contains("no plan"));
    }
}
