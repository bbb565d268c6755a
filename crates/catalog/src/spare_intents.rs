//! Intents that a node has opened ahead, so that a small transaction needs one round of Raft and not two.
//!
//! Each is handed out once. It is an ordinary intent: its lease is renewed, and it is aborted if nobody takes it.

use std::{collections::VecDeque, sync::Arc, time::Duration};

use catalog_copy::{node::CatalogNode, protocol::Request};
use catalog_state::{IntentId, state::Command};
use memory::TheNode;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep_until};

use crate::Intent;

/// A spare is given up after this long. That is far less than a lease, so none that is handed out has lapsed. And rows'
/// ids, which begin with their intent, stay close to the order in which they were written.
const KEPT_FOR: Duration = Duration::from_secs(1);

/// Voters write the list of open intents with every command, so it must stay short.
const MOST_SPARES: u32 = 32;

/// With fewer small commits than this within `KEPT_FOR`, spares would cost more rounds than they save.
const LEAST_COMMITS: u32 = 4;

#[derive(Default)]
pub(crate) struct SpareIntents(Mutex<Spares>);

#[derive(Default)]
struct Spares {
    /// Oldest first, each with the time at which it is given up.
    intents: VecDeque<(Intent, Instant)>,
    is_asking: bool,
    /// When the latest small commits of this node were made, up to `MOST_SPARES` of them.
    commits: VecDeque<Instant>,
}

impl SpareIntents {
    pub fn take(&self) -> Option<Intent> {
        let intents = &mut self.0.lock().intents;
        let fresh = intents.iter().position(|(_, ends)| Instant::now() < *ends)?;
        intents.remove(fresh).map(|(intent, _)| intent)
    }

    /// After a small commit. If they come often, it opens about as many intents as the next moments will need.
    pub fn replenish(self: &Arc<Self>, node: &Arc<CatalogNode>) {
        let (mut spares, now) = (self.0.lock(), Instant::now());
        spares.commits.truncate(MOST_SPARES as usize - 1);
        spares.commits.push_front(now);
        let count = spares.commits.iter().take_while(|&&made| now - made < KEPT_FOR).count() as u32;
        if spares.is_asking || count < LEAST_COMMITS || spares.intents.len() > count as usize / 4 {
            return;
        }
        spares.is_asking = true;
        let open = self.clone().open(node.clone(), count, now + KEPT_FOR);
        memory::spawn_on(&node.transport.io_runtime(), TheNode, node.closed.clone().run_until_cancelled_owned(open));
    }

    async fn open(self: Arc<Self>, node: Arc<CatalogNode>, count: u32, ends: Instant) {
        let last = node.client.ask::<u64>(Request::Propose(Command::BeginWrites(count))).await;
        {
            let mut spares = self.0.lock();
            let ids = last.into_iter().flat_map(|last| last + 1 - u64::from(count)..=last);
            spares.intents.extend(ids.map(|id| (Intent::new(node.clone(), IntentId(id)), ends)));
            spares.is_asking = false;
        }
        sleep_until(ends).await;
        let mut unused = Vec::new();
        while let Some((intent, _)) = self.0.lock().intents.pop_front_if(|(_, due)| *due <= ends) {
            intent.ended();
            unused.push(intent.id());
        }
        if !unused.is_empty() {
            node.tell(Request::Propose(Command::Abort(unused)));
        }
    }
}
