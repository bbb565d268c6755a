//! Writes go at the pace at which the disks confirm their segments.
//!
//! Loads that end together would otherwise send all of their segments at once. The queues for the disks would then grow
//! so long that sound nodes are taken for unwell, and the catalog's own syncs wait behind them (journal 1041).

use std::sync::Arc;

use tokio::sync::oneshot;

/// Of all of a node's writes together. Their three copies keep the threads that sync busy.
const UNCONFIRMED_SEGMENTS: usize = 16;

/// Counts a node's `Unconfirmed` segments.
#[derive(Default)]
pub(crate) struct Backlog(Arc<()>);

/// A segment holds it while it waits for the disks of nodes that are well.
pub(crate) struct Unconfirmed {
    _counted: Arc<()>,
    _awaited: oneshot::Sender<()>,
}

/// Paces one write.
#[derive(Default)]
pub(crate) struct Pacer {
    previous: Option<oneshot::Receiver<()>>,
}

impl Pacer {
    /// While the backlog is full, a segment waits for the write's previous one. It never waits for another write, whose
    /// replicas may hang.
    pub async fn admit(&mut self, backlog: &Backlog) -> Unconfirmed {
        if let Some(previous) = self.previous.take().filter(|_| Arc::strong_count(&backlog.0) > UNCONFIRMED_SEGMENTS) {
            let _ = previous.await;
        }
        let (awaited, confirmed) = oneshot::channel();
        self.previous = Some(confirmed);
        Unconfirmed { _counted: backlog.0.clone(), _awaited: awaited }
    }
}

#[cfg(test)]
mod tests {
    use std::pin::pin;

    use futures::FutureExt;

    use super::*;

    #[test]
    fn behind_a_full_backlog_a_write_waits_for_its_own_segment_and_for_no_other() {
        let (backlog, mut first, mut second) = (Backlog::default(), Pacer::default(), Pacer::default());
        let _stuck = [(); UNCONFIRMED_SEGMENTS].map(|()| first.admit(&backlog).now_or_never().unwrap());
        let own = second.admit(&backlog).now_or_never().unwrap();
        let mut next = pin!(second.admit(&backlog));
        assert!(next.as_mut().now_or_never().is_none());
        drop(own);
        assert!(next.now_or_never().is_some());
    }
}
