use std::sync::Arc;

use access::Login;
use coordinator::Canceller;
use memory::TheNode;
use model::{Error, Result};
use tokio::runtime::Handle;
use tokio_util::{sync::CancellationToken, task::AbortOnDropHandle};

use crate::Engine;

/// The threads for all work whose size a client decides: parsing, binding, planning, decoding and encoding rows.
///
/// A listener does none of that. It hands each request over, and so stays free to notice that the client has left.
#[derive(Clone)]
pub struct SessionThreads(pub Handle);

impl SessionThreads {
    /// Dropping the future drops `work` where it waits, and cancels its `Canceller`, which stops it where it computes.
    pub async fn run<T, Work>(
        &self,
        engine: &Arc<Engine>,
        login: Login,
        work: impl FnOnce(Canceller) -> Work,
    ) -> Result<T>
    where
        T: Send + 'static,
        Work: Future<Output = Result<T>> + Send + 'static,
    {
        let token = CancellationToken::new();
        let (canceller, _cancels) = (Canceller::under(&token), token.drop_guard());
        // Each statement in `work` has a watch of its own.
        let task = memory::spawn_on(&self.0, TheNode, engine.in_turns(login, work(canceller)));
        AbortOnDropHandle::new(task).await.map_err(Error::internal)?
    }
}
