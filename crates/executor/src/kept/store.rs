//! The frames that one node stores for one statement.

use std::{
    collections::{BTreeMap, HashMap},
    sync::{Arc, Weak},
};

use arrow::buffer::Buffer;
use memory::{Account, Extent, Reservation, SpillFile};
use model::{Assignment, Error, NodeId, QueryId, Result, kept::LayerId};
use parking_lot::{Mutex, RwLock};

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
    /// For new frames. Those that it has taken over from earlier layers stay in their files.
    file: Option<Arc<RwLock<SpillFile>>>,
    frames: Vec<Stored>,
    memory: Reservation,
}

/// What both holders of a frame know of it.
#[derive(Clone, Copy)]
pub struct Label {
    /// A position in `Assignment::shards`.
    pub shard: u32,
    /// The holder of the second copy.
    pub second: NodeId,
    pub rows: u32,
    /// Whether every shard has this frame.
    pub is_copied: bool,
}

#[derive(Clone)]
pub struct Stored {
    pub label: Label,
    file: Arc<RwLock<SpillFile>>,
    extent: Extent,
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
            let contents = Contents { file: None, frames: Vec::new(), memory: self.account.reservation() };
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
        let contents = &mut *self.contents.lock();
        let file = match &contents.file {
            Some(file) => file.clone(),
            None => contents.file.insert(Arc::new(contents.memory.account().spill_file()?.into())).clone(),
        };
        let extent = file.write().append(frame)?;
        contents.list(Stored { label, file, extent });
        Ok(())
    }

    /// Lists a frame that is on this disk already.
    pub fn take_over(&self, label: Label, stored: &Stored) {
        self.contents.lock().list(Stored { label, ..stored.clone() });
    }

    pub fn frames(&self, is_wanted: impl Fn(Label) -> bool) -> Vec<Stored> {
        self.contents.lock().frames.iter().filter(|it| is_wanted(it.label)).cloned().collect()
    }

    pub fn owner_of(&self, shard: u32) -> NodeId {
        self.assignment.shards()[shard as usize].1
    }

    pub fn owned_rows_and_bytes(&self) -> (u64, u64) {
        let contents = self.contents.lock();
        let owned = contents.frames.iter().filter(|it| self.owner_of(it.label.shard) == self.me);
        owned.fold((0, 0), |(rows, bytes), it| (rows + u64::from(it.label.rows), bytes + u64::from(it.extent.bytes)))
    }
}

impl Contents {
    fn list(&mut self, stored: Stored) {
        self.frames.push(stored);
        self.memory.resize(self.frames.capacity() * size_of::<Stored>());
    }
}

impl Stored {
    pub fn read(&self) -> Result<Buffer> {
        self.file.read().read(self.extent)
    }
}
