//! Finds a node that is so much slower than the others that the query had better start again without it.
//!
//! A node whose own meter shows it slow says so up the tree. On an overloaded machine all are slow. So a parent that is no
//! faster drops the report, and the coordinator first asks its children for their pace. Nodes that are well send nothing.

use std::sync::Arc;

use futures::{Stream, stream};
use model::NodeId;
use serde::{Deserialize, Serialize};

use crate::participant::Participant;

/// A witness is at least this many times as fast as the suspect.
const TIMES_AS_FAST: f32 = 3.0;

/// Reports that one node passes on in one run. At the root, each costs two messages for each child.
const MAX_REPORTS: u8 = 8;

/// How one node has lately fared with an attempt's work.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Pace {
    pub node: NodeId,
    /// See `memory::PaceMeter::slowdown`.
    pub slowdown: f32,
    pub has_spilled: bool,
}

impl Pace {
    /// A node that alone has too many rows also alone waits for its disk, and so would any that took its place.
    fn shows_up(self, suspect: Self) -> bool {
        self.slowdown.max(1.0) * TIMES_AS_FAST <= suspect.slowdown && (self.has_spilled || !suspect.has_spilled)
    }
}

/// This node's pace, each time that it has been slow for long.
pub fn slow_paces(participant: Arc<Participant>) -> impl Stream<Item = Pace> {
    stream::unfold(participant, async |participant| {
        participant.tenancy.as_ref()?.pace.until_slow().await;
        Some((participant.pace()?, participant))
    })
}

/// Decides which reports a node passes on to its parent.
#[derive(Default)]
pub struct Reports(u8);

impl Reports {
    pub fn passes_on(&mut self, suspect: Pace, own: Option<Pace>) -> bool {
        let passes = self.0 < MAX_REPORTS && own.is_none_or(|own| own.node == suspect.node || own.shows_up(suspect));
        self.0 += u8::from(passes);
        passes
    }
}

/// The coordinator's comparison of one suspect with itself and its children.
pub struct Inquiry {
    suspect: Pace,
    /// Those that have not shown it up.
    silent: Vec<NodeId>,
    asked: usize,
}

impl Inquiry {
    pub fn new(suspect: Pace, mut asked: Vec<NodeId>) -> Self {
        asked.retain(|&node| node != suspect.node);
        Self { suspect, asked: asked.len(), silent: asked }
    }

    /// Gives the suspect once three quarters of the others have proved much faster. One with too little work to tell is no proof.
    pub fn hear(&mut self, witness: Pace) -> Option<NodeId> {
        self.silent.retain(|&node| node != witness.node || !witness.shows_up(self.suspect));
        (self.asked > 0 && self.silent.len() <= self.asked / 4).then_some(self.suspect.node)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn pace(node: u32, slowdown: f32) -> Pace {
        Pace { node: NodeId(node), slowdown, has_spilled: false }
    }

    /// Of five nodes, the suspect is the first.
    fn is_straggler(suspect: Pace, others: &[f32]) -> bool {
        let mut inquiry = Inquiry::new(suspect, (0..5).map(NodeId).collect());
        others.iter().zip(1..).any(|(&slowdown, node)| inquiry.hear(pace(node, slowdown)).is_some())
    }

    #[test]
    fn only_a_node_that_most_others_outrun_is_a_straggler() {
        assert!(is_straggler(pace(0, 10.0), &[1.0, 9.0, 1.2, 2.0]));
        assert!(!is_straggler(pace(0, 10.0), &[1.0, 9.0, 6.0, 2.0]), "the machine is overloaded");
        assert!(!is_straggler(pace(0, 10.0), &[1.0]), "the others had hardly any rows");
        assert!(!is_straggler(Pace { has_spilled: true, ..pace(0, 10.0) }, &[1.0; 4]), "it alone had to spill");
        assert!(Inquiry::new(pace(0, 10.0), vec![NodeId(0)]).hear(pace(0, 1.0)).is_none());
    }

    #[test]
    fn a_parent_passes_on_few_reports_and_none_while_it_is_slow_too() {
        let mut reports = Reports::default();
        assert!(!reports.passes_on(pace(1, 10.0), Some(pace(0, 8.0))));
        let passed = (0..100).filter(|_| reports.passes_on(pace(1, 10.0), Some(pace(0, 1.0)))).count();
        assert_eq!(passed, usize::from(MAX_REPORTS));
    }
}
