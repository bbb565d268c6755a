//! A point plan is made for few rows. These keep it from being slow when there are many.

use std::{
    task::{Poll, ready},
    time::Duration,
};

use futures::{StreamExt, stream};
use model::{Batches, Error, SqlState};
use tokio::time::Instant;

/// No operator may deliver more rows than this on one worker. It is over ten times what the planner expects at most.
const MOST_ROWS: usize = 256 << 10;

/// A lookup is over by then. A scan that is not has found no index, and is worth waking other threads for.
const ALONE_FOR: Duration = Duration::from_millis(2);

pub fn too_much() -> Error {
    Error::new(SqlState::TOO_MUCH_TO_FETCH, "a point plan has met more rows than it may handle")
}

pub fn bounded(rows: Batches) -> Batches {
    let mut seen = 0;
    rows.map(move |batch| {
        seen += batch.as_ref().map_or(0, |batch| batch.num_rows());
        if seen > MOST_ROWS { Err(too_much()) } else { batch }
    })
    .boxed()
}

/// All rows of a scan's streams: one stream after the other at first, and side by side if that takes long.
pub fn hurried(mut streams: Vec<Batches>) -> Batches {
    let started = Instant::now();
    let poll = move |context: &mut std::task::Context| {
        loop {
            if streams.len() > 1 && started.elapsed() > ALONE_FOR {
                streams = vec![operators::merge(std::mem::take(&mut streams))];
            }
            let Some(stream) = streams.last_mut() else { return Poll::Ready(None) };
            match ready!(stream.poll_next_unpin(context)) {
                None => drop(streams.pop()),
                batch => return Poll::Ready(batch),
            }
        }
    };
    stream::poll_fn(poll).boxed()
}
