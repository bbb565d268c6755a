//! Runs an applier for each enabled subscription, for as long as this node leads the catalog.
//!
//! The election thus also replaces an applier that has died or is cut off. The position's compare-and-swap fences the old one.

use std::{collections::BTreeMap, convert::Infallible, sync::Arc, time::Duration};

use coordinator::Coordinator;
use memory::TheNode;
use model::interrupt;
use system::System;
use tokio::{runtime::Handle, sync::Semaphore, time::sleep};
use tokio_util::task::AbortOnDropHandle;

use crate::{applier::Applier, source::LargeRows, target::Node};

const LOOK_EVERY: Duration = Duration::from_millis(200);

/// A node runs one first copy at once for each such part of its pool, but at least and at most so many.
const POOL_BYTES_PER_COPY: usize = 32 << 20;
const COPIES: [usize; 2] = [2, 8];

/// It goes on for as long as `threads` do, on which it decodes and plans.
pub fn start(coordinator: Arc<Coordinator>, system: Arc<System>, threads: &Handle) {
    let pool_bytes = coordinator.governor.pool_bytes();
    let copies = Arc::new(Semaphore::new((pool_bytes / POOL_BYTES_PER_COPY).clamp(COPIES[0], COPIES[1])));
    memory::spawn_on(
        threads,
        TheNode,
        keep(Node { coordinator, system, copies, large_rows: LargeRows::new(pool_bytes) }),
    );
}

async fn keep(node: Node) -> Infallible {
    // By the ids and generations of their subscriptions.
    let mut running = BTreeMap::<(u64, u64), AbortOnDropHandle<Infallible>>::new();
    let catalog = &node.coordinator.catalog;
    catalog.until_voting().await;
    loop {
        sleep(LOOK_EVERY).await;
        let enabled = || {
            let latest = catalog.latest();
            let all =
                latest.subscription_names().into_iter().filter_map(|name| Some((latest.subscription(&name)?.0, name)));
            all.filter(|(it, _)| it.is_enabled).map(|(it, name)| ((it.id, it.generation), (it, name))).collect()
        };
        let wanted: BTreeMap<_, _> =
            if catalog.is_leader() { interrupt::caught(enabled).unwrap_or_default() } else { [].into() };
        running.retain(|key, task| wanted.contains_key(key) && !task.is_finished());
        node.system.following.send_modify(|all| all.retain(|it| wanted.contains_key(&(it.id, it.generation))));
        for (key, (subscription, name)) in wanted {
            let start = || memory::spawn(TheNode, Applier::new(node.clone(), name, &subscription).run());
            running.entry(key).or_insert_with(|| AbortOnDropHandle::new(start()));
        }
    }
}
