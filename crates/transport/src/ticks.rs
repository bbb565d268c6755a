//! The one timer of all connections, by which silent peers are pinged and given up.

use std::sync::{Arc, Weak, atomic::Ordering::Relaxed};

use health::{Ailment, Resource};
use memory::TheNode;
use parking_lot::Mutex;
use tokio::{sync::watch, time::MissedTickBehavior};

use crate::{UNIDENTIFIED, carrier::lossy_peers, connection::Connection, link_probe, node::TransportNode};

/// Stalled connections that count as waiting in one tick. A crowded link stalls hundreds, and cannot bear a probe for each.
const WATCHED_STALLS: usize = 8;

/// A peer's probe puts the link in doubt for so many ticks, which outlast the pause of `link_probe`.
const PROBED_TICKS: u64 = timeouts::ticks(timeouts::PROBE_EVERY, timeouts::CONNECTION_TICK) as u64 + 1;

/// The connections that need the next tick. Most of a node's hundreds are at rest, and looking at each is an idle node's main work.
pub type Active = Mutex<Vec<Weak<Connection>>>;

pub async fn run(node: Weak<TransportNode>) {
    let mut ticks = tokio::time::interval(timeouts::CONNECTION_TICK);
    ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
    let (link_in_doubt, doubts) = watch::channel(false);
    memory::spawn(TheNode, link_probe::run(node.clone(), doubts));
    let mut probed_until = 0;
    for turn in 0_u64.. {
        let lateness = ticks.tick().await.elapsed();
        let Some(node) = node.upgrade() else { return };
        let me = node.me();
        let active = std::mem::take(&mut *node.active.lock());
        let all: Vec<_> =
            active.iter().filter_map(Weak::upgrade).filter(|it| it.state.lock().failure.is_none()).collect();
        let mut stalls = 0;
        for connection in &all {
            let is_stalled = connection.check_for_stall();
            stalls += usize::from(is_stalled);
            connection.tick(is_stalled && stalls <= WATCHED_STALLS);
        }
        let lossy = lossy_peers(&all, turn << 32 | u64::from(me.0));
        // A node that only receives has no trouble of its own with large packets that never arrive.
        if node.was_probed.swap(false, Relaxed) {
            probed_until = turn + PROBED_TICKS;
        }
        let is_in_doubt =
            turn < probed_until || !lossy.is_empty() || all.iter().any(|connection| connection.is_blocked());
        link_in_doubt.send_if_modified(|was| std::mem::replace(was, is_in_doubt) != is_in_doubt);
        let unjudged = node.health.update(|monitor| {
            monitor.tick_is_late(lateness);
            monitor.tick(me, lossy);
            monitor.certain_ailment().filter(|_| !monitor.unwell().contains_key(&me))
        });
        // There may be no leader to tell the others, or too many such nodes for it to blame one. Raft's connection stays.
        if let Some(ailment @ Ailment::Stalled(Resource::Disk)) = unjudged {
            let carries_work = |it: &&Arc<Connection>| !it.urgent && ![me, UNIDENTIFIED].contains(&it.peer);
            all.iter().filter(carries_work).for_each(|connection| connection.turn_away(&ailment));
        }
        all.iter().for_each(|connection| connection.rest_or_stay_active());
    }
}
