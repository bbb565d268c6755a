//! The voters' record of each other's incarnations, which keeps two processes from voting as one node.
//!
//! The log cannot hold it, since after a restart of all nodes there is no leader until the voters have started. Instead:
//!
//! 1. A witness records the asker's incarnation, durably, before it testifies. So the witnesses that give a voter its
//!    vote fence, who meet every majority, all ignore its earlier processes.
//! 2. A leader counts acknowledgments itself, so it must know too. The present one is a witness, or is deposed
//!    (`vote_fence::fencing_vote`). A later one needs a witness's vote, which goes only to a candidate that knows all
//!    it knows.
//! 3. Testimony carries the whole record, so a witness that loses its disk learns it again from its own witnesses.
//!
//! This is the crash vector of Michael et al., "Recovering Shared Objects Without Stable Storage", DISC 2017.

use std::{collections::BTreeMap, io, sync::Arc};

use model::{Incarnation, NodeId};
use parking_lot::Mutex;
use transport::Transport;

use crate::{disk::Disk, log::Log};

/// The latest of each node that has ever had a part in Raft.
pub type Incarnations = BTreeMap<NodeId, Incarnation>;

#[derive(Clone)]
pub struct Register {
    transport: Transport,
    known: Arc<Mutex<Incarnations>>,
    /// The last term in which this voter asked for votes, and what it knew when it began to.
    candidacy: Arc<Mutex<(u64, Incarnations)>>,
}

impl Register {
    pub fn new(transport: Transport) -> Self {
        Self { transport, known: Arc::default(), candidacy: Arc::default() }
    }

    pub fn all(&self) -> Incarnations {
        self.known.lock().clone()
    }

    /// What a candidate learns during an election comes too late for the votes that it has counted already.
    pub fn at_start_of_election(&self, term: u64) -> Incarnations {
        let mut candidacy = self.candidacy.lock();
        if candidacy.0 != term {
            *candidacy = (term, self.all());
        }
        candidacy.1.clone()
    }

    /// Fences all earlier incarnations.
    pub fn learn(&self, heard: &Incarnations) {
        heard.iter().for_each(|(&node, &incarnation)| self.transport.fence(node, incarnation));
        merge(&mut self.known.lock(), heard);
    }

    /// Takes in what the transport knows of the node, from the node itself or from the feed.
    pub fn note(&self, node: NodeId) {
        self.learn(&[(node, self.transport.latest_incarnation(node))].into());
    }

    pub fn is_known_to(&self, other: &Incarnations) -> bool {
        covers(other, &self.known.lock())
    }

    pub fn load(&self, disk: &Disk) {
        self.learn(&disk.log_file.marks().incarnations);
    }

    /// It writes only if the disk lacks something.
    pub async fn save(&self, disk: Disk) -> io::Result<()> {
        let known = self.all();
        if covers(&disk.log_file.marks().incarnations, &known) {
            return Ok(());
        }
        disk.log_file.note(|marks| merge(&mut marks.incarnations, &known));
        Log(disk).write(None, Vec::new()).await
    }
}

fn merge(into: &mut Incarnations, other: &Incarnations) {
    for (&node, &incarnation) in other {
        let known = into.entry(node).or_default();
        *known = incarnation.max(*known);
    }
}

fn covers(one: &Incarnations, other: &Incarnations) -> bool {
    other.iter().all(|(node, incarnation)| one.get(node).copied().unwrap_or_default() >= *incarnation)
}
