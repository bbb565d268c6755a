//! The frames that one node stores for one statement.

use std::{
    collections::{BTreeMap, HashMap},
    sync::{Arc, Weak},
};

use memory::Account;
use model::{Assignment, Error, NodeId, QueryId, Result, kept::LayerId};
use parking_lot::Mutex;

use super::index::{Index, Label, Stored};
use crate::{ExecutorState, participant::Participant};

/// A store lives as long as a lease on it does.
#[derive(Default)]
pub struct Stores(Mutex<HashMap<QueryId, Weak<Store>>>);

pub struct Store {
    account: Account,
    layers: Mutex<BTreeMap<LayerId, Arc<Layer>>>,
}

/// This node's frames of one run.
pub struct Layer {
    me: NodeId,
    /// That of the run. The first copy of each frame is on its shard's owner.
    pub assignment: Arc<Assignment>,
    contents: Mutex<Contents>,
}

struct Contents {
    index: Index,
    owned: Totals,
}

/// Of the frames of this node's own shards.
#[derive(Clone, Copy, Default)]
pub struct Totals {
    pub frames: u64,
    pub rows: u64,
    pub bytes: u64,
}

pub fn lease(node: &ExecutorState, query: QueryId) -> Arc<Store> {
    let mut stores = node.kept.0.lock();
    stores.retain(|_, store| store.strong_count() > 0);
    stores.get(&query).and_then(Weak::upgrade).unwrap_or_else(|| {
        let store = Arc::new(Store { account: node.governor.account(), layers: Mutex::default() });
        stores.insert(query, Arc::downgrade(&store));
        store
    })
}

pub fn of(participant: &Participant) -> Result<Arc<Store>> {
    let store = participant.node.kept.0.lock().get(&participant.terms.id.query).and_then(Weak::upgrade);
    store.ok_or_else(|| lost(participant))
}

/// Layers that this node has been storing.
pub fn layers(participant: &Participant, ids: &[LayerId]) -> Result<Vec<Arc<Layer>>> {
    let store = of(participant)?;
    let layers = store.layers.lock();
    ids.iter().map(|id| layers.get(id).cloned().ok_or_else(|| lost(participant))).collect()
}

fn lost(participant: &Participant) -> Error {
    Error::unreachable(participant.me(), "it has lost a kept result")
}

impl Store {
    /// The layer that the participant's run is writing.
    pub fn open(&self, id: LayerId, participant: &Participant) -> Arc<Layer> {
        participant.terms.tenant.iter().for_each(|tenant| self.account.spill_for(tenant));
        let new = || {
            let contents = Contents { index: Index::new(&self.account), owned: Totals::default() };
            let (me, assignment) = (participant.me(), participant.assignment.clone());
            Arc::new(Layer { me, assignment, contents: Mutex::new(contents) })
        };
        self.layers.lock().entry(id).or_insert_with(new).clone()
    }

    /// Drops the layers before `next`, but for those that are `live`.
    pub fn retain(&self, next: LayerId, live: &[LayerId]) {
        let is_dead = |id: &LayerId, _: &mut _| !live.contains(id);
        let dead = Vec::from_iter(self.layers.lock().extract_if(..next, is_dead));
        // Their files are closed without the lock.
        drop(dead);
    }
}

impl Layer {
    pub fn append(&self, label: Label, frame: &[u8]) -> Result<()> {
        self.add(label, frame.len(), |index| index.append(label, frame))
    }

    /// Lists a frame that is on this disk already.
    pub fn take_over(&self, label: Label, stored: &Stored) -> Result<()> {
        let mut stored = stored.clone();
        stored.label = label;
        self.add(label, stored.bytes(), |index| index.list(&stored))
    }

    fn add(&self, label: Label, bytes: usize, list: impl FnOnce(&mut Index) -> Result<()>) -> Result<()> {
        let Contents { index, owned } = &mut *self.contents.lock();
        list(index)?;
        if self.owner_of(label.shard) == self.me {
            owned.frames += 1;
            owned.rows += u64::from(label.rows);
            owned.bytes += bytes as u64;
        }
        Ok(())
    }

    /// No more frames are expected.
    pub fn finish(&self) -> Result<()> {
        self.contents.lock().index.finish()
    }

    pub fn frames(&self) -> impl Iterator<Item = Result<Stored>> + Send + use<> {
        self.contents.lock().index.frames()
    }

    pub fn owner_of(&self, shard: u32) -> NodeId {
        self.assignment.shards()[shard as usize].1
    }

    pub fn owned(&self) -> Totals {
        self.contents.lock().owned
    }
}
