//! Errors as gRPC has them. It has no place for a SQLSTATE, so that goes into the text and into a trailer of its own.

use http::{HeaderMap, HeaderValue};
use model::{Error, Result, SqlState};
use tonic::{Code, Status};

/// An error may quote a huge value, and clients limit the size of trailers to 8 KiB, with escapes.
const FIELD_BYTES: usize = 500;

pub fn trailers(outcome: Result<()>) -> HeaderMap {
    let mut trailers = HeaderMap::new();
    let status = outcome.map_or_else(
        |error| {
            if error.state == SqlState::INTERNAL_ERROR {
                tracing::error!(%error, detail = error.detail, "a Flight call failed");
            }
            trailers.extend(HeaderValue::from_str(error.state.as_str()).map(|state| (SQLSTATE, state)));
            Status::new(code(error.state), text(&error))
        },
        |()| Status::ok(""),
    );
    status.add_header(&mut trailers).ok();
    trailers
}

/// Any other error would say that nothing was written, and the client would write it again.
pub fn after_commit(error: &Error) -> Error {
    Error::new(SqlState::COMPLETION_UNKNOWN, "the transaction was committed, but what follows the commit failed")
        .with_detail(&error.message)
        .with_hint("Do not run it again.")
}

/// A session keeps the outcome of its last commit only, and that ends with it.
pub fn commit_forgotten(error: &Error) -> Error {
    Error::new(SqlState::COMPLETION_UNKNOWN, "a commit that was sent before this call may or may not have taken effect")
        .with_detail(&error.message)
        .with_hint("Connect again, and look for its rows before you run it again.")
}

const SQLSTATE: http::HeaderName = http::HeaderName::from_static("sqlstate");

fn text(error: &Error) -> String {
    let clip = |text: &str| text[..text.floor_char_boundary(FIELD_BYTES)].to_owned();
    let more = [("DETAIL", &error.detail), ("HINT", &error.hint), ("CONTEXT", &error.context)];
    let more = more.into_iter().filter_map(|(label, text)| Some(format!("\n{label}: {}", clip(text.as_ref()?))));
    format!("{} (SQLSTATE {}){}", clip(&error.message), error.state.as_str(), more.collect::<String>())
}

fn code(state: SqlState) -> Code {
    match (state.as_str(), &state.as_str()[..2]) {
        // The write may have happened, so it must not look like a failure that clients repeat by themselves.
        ("40003", _) => Code::Unknown,
        ("42501", _) => Code::PermissionDenied,
        ("42P01" | "3F000" | "26000" | "34000", _) => Code::NotFound,
        ("42P06" | "42P07", _) => Code::AlreadyExists,
        ("57014", _) => Code::Cancelled,
        ("57P01" | "58000", _) => Code::Unavailable,
        (_, "0A") => Code::Unimplemented,
        (_, "25" | "2B" | "55" | "72") => Code::FailedPrecondition,
        (_, "28") => Code::Unauthenticated,
        (_, "40") => Code::Aborted,
        (_, "53" | "54") => Code::ResourceExhausted,
        (_, "58" | "XX") => Code::Internal,
        _ => Code::InvalidArgument,
    }
}
