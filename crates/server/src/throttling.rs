//! Tells the node's `Throttle` what only the catalog shows.

use std::{sync::Arc, thread::available_parallelism, time::Duration};

use catalog::{Catalog, MemberState, Snapshot};
use memory::Throttle;
use model::Version;

/// Each look goes through all members, and all tables with inlined rows.
const LOOK_EVERY: Duration = Duration::from_secs(1);

/// A small commit runs only on its client's node and the voters, but any other node may share a machine with those.
pub async fn inform(throttle: Arc<Throttle>, catalog: Catalog, threads: usize) {
    let cores = available_parallelism().map_or(1, usize::from);
    let (mut changes, mut known) = (catalog.changes(), last_small_commit(&catalog.latest()));
    loop {
        let latest = catalog.latest();
        if last_small_commit(&latest) > known {
            known = last_small_commit(&latest);
            throttle.note_foreground();
        }
        let host = latest.member(catalog.me()).map(|me| me.address.ip());
        let here =
            latest.members().iter().filter(|it| it.state == MemberState::Active && Some(it.address.ip()) == host);
        throttle.set_share(threads, (here.count() * threads).div_ceil(cores));
        drop(latest);
        tokio::time::sleep(LOOK_EVERY).await;
        if changes.changed().await.is_err() {
            return;
        }
    }
}

fn last_small_commit(snapshot: &Snapshot) -> Option<Version> {
    snapshot.all_unflushed().map(|(_, unflushed)| unflushed.written).max()
}
