//! Nodes that make progress, but so slowly that queries are better off reading their shards from other replicas.

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use model::NodeId;
use timeouts::{LATENESS_WINDOW, QUARANTINE_FORGOTTEN_AFTER, STRAGGLER_QUARANTINE};

use super::QUARANTINED_ONE_IN;

/// A complaint adds this much blame, and every statement takes one away. So blame grows only for a node that holds up
/// more than a quarter of all statements, which neither a busy machine's noise nor one query's hot key does.
const COMPLAINT_BLAME: usize = 4;

/// Three complaints in a row.
const STRAGGLER_BLAME: usize = 10;

/// Statements that run at the same time all complain of the same hiccup. So a node must also have held up this many
/// that ran one after the other.
const STRAGGLER_OCCASIONS: usize = 3;

/// Under overload some node is late for every statement, and each has its unlucky streaks. So a straggler must have been
/// late this many times as often as its peers. They are represented by the worst that there is no room to quarantine.
const TIMES_THE_PEERS: usize = 4;

/// Queries that measure a node as slow within this time of each other may all have met one burst of work.
const OUTRUN_OCCASION: Duration = Duration::from_secs(2);

/// Of the complaints within `LATENESS_WINDOW`, the latest so many count.
const MAX_COMPLAINTS: usize = 8192;

/// Each try of a node that is still slow costs some queries their time, so its quarantines double, up to 16 minutes.
const MOST_DOUBLINGS: u32 = 4;

#[derive(Default)]
pub struct Stragglers {
    suspects: BTreeMap<NodeId, Suspect>,
    quarantines: BTreeMap<NodeId, Quarantine>,
    complaints: VecDeque<(Duration, NodeId)>,
    /// How often each node occurs in `complaints`.
    counts: BTreeMap<NodeId, usize>,
    /// When a query first measured each of these as slow, within the length of a quarantine.
    outrun: BTreeMap<NodeId, Duration>,
}

struct Suspect {
    blame: usize,
    occasions: usize,
    last_occasion: Duration,
}

struct Quarantine {
    doublings: u32,
    ends: Duration,
}

impl Stragglers {
    /// The statement that waited for them `took` so long.
    pub fn complain(&mut self, nodes: &[NodeId], took: Duration, members: usize, now: Duration) {
        for &node in nodes {
            self.complaints.push_back((now, node));
            *self.counts.entry(node).or_default() += 1;
        }
        self.forget_complaints(now);
        let room = members.div_ceil(QUARANTINED_ONE_IN);
        let mut counts: Vec<_> = self.counts.values().copied().collect();
        counts.sort_unstable_by(|a, b| b.cmp(a));
        // One is added because small counts differ by chance, as they do when an overload begins.
        let usual_count = counts.get(room).map_or(0, |count| count + 1);

        for &node in nodes {
            if !self.may_quarantine(node, members, now) {
                continue;
            }
            let suspect = self.suspects.entry(node).or_insert(Suspect { blame: 0, occasions: 1, last_occasion: now });
            suspect.blame += COMPLAINT_BLAME;
            if now - suspect.last_occasion >= took {
                (suspect.occasions, suspect.last_occasion) = (suspect.occasions + 1, now);
            }
            let stands_out = self.counts.get(&node).is_some_and(|&count| count >= TIMES_THE_PEERS * usual_count);
            if suspect.blame >= STRAGGLER_BLAME && suspect.occasions >= STRAGGLER_OCCASIONS && stands_out {
                self.quarantine(node, members, now);
            }
        }
    }

    /// A query has measured the node as far slower than the others, and has left it. Once may be chance, unless the node has
    /// lately been in quarantine.
    pub fn accuse(&mut self, node: NodeId, members: usize, now: Duration) {
        let first = *self.outrun.entry(node).or_insert(now);
        if now - first >= OUTRUN_OCCASION || self.quarantines.contains_key(&node) {
            self.quarantine(node, members, now);
        }
    }

    fn quarantine(&mut self, node: NodeId, members: usize, now: Duration) {
        if self.may_quarantine(node, members, now) {
            let doublings = self.quarantines.get(&node).map_or(0, |last| MOST_DOUBLINGS.min(last.doublings + 1));
            let length = STRAGGLER_QUARANTINE * (1 << doublings);
            tracing::warn!(%node, seconds = length.as_secs(), "queries will avoid a node that is slow");
            self.quarantines.insert(node, Quarantine { doublings, ends: now + length });
            self.suspects.remove(&node);
        }
    }

    /// Queries that began before a quarantine have nothing new to say.
    fn may_quarantine(&self, node: NodeId, members: usize, now: Duration) -> bool {
        self.quarantined(now).all(|other| other != node)
            && self.quarantined(now).count() < members.div_ceil(QUARANTINED_ONE_IN)
    }

    pub fn count_statement(&mut self) {
        self.suspects.retain(|_, suspect| {
            suspect.blame -= 1;
            suspect.blame > 0
        });
    }

    pub fn tick(&mut self, now: Duration) {
        self.quarantines.retain(|_, quarantine| now < quarantine.ends + QUARANTINE_FORGOTTEN_AFTER);
        self.outrun.retain(|_, first| now - *first < STRAGGLER_QUARANTINE);
        self.forget_complaints(now);
    }

    fn forget_complaints(&mut self, now: Duration) {
        while let Some(&(at, node)) = self.complaints.front()
            && (now - at >= LATENESS_WINDOW || self.complaints.len() > MAX_COMPLAINTS)
        {
            self.complaints.pop_front();
            match self.counts.get_mut(&node) {
                Some(count) if *count > 1 => *count -= 1,
                _ => drop(self.counts.remove(&node)),
            }
        }
    }

    pub fn quarantined(&self, now: Duration) -> impl Iterator<Item = NodeId> {
        self.quarantines.iter().filter(move |(_, quarantine)| now < quarantine.ends).map(|(node, _)| *node)
    }
}
