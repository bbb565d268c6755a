//! The state machine: the same commands in the same order give the same state. It knows no clock and no network.
//!
//! Each command checks everything before it changes anything, so a refused command leaves no trace.

pub mod builds;
mod clones;
mod commit;
mod counters;
mod definitions;
mod dependencies;
mod derived;
mod draft;
pub mod dropped;
pub mod effects;
pub mod ended;
mod fault;
pub mod feed;
pub mod history;
pub mod holds;
pub mod inlined;
pub mod intents;
pub mod inventory;
mod keys;
pub mod last_seen;
mod loans;
pub mod log;
pub mod manifests;
mod members;
mod mentions;
pub mod moments;
pub mod newest;
pub mod objects;
mod partitions;
pub mod parts;
mod premises;
pub mod progress;
mod quota;
pub mod readable;
pub mod recovery;
pub mod removals;
mod replicas;
pub mod replication;
mod rights;
pub mod room;
pub mod rows;
mod shared_flush;
mod slices;
pub mod small_commits;
mod spare_states;
pub mod stages;
mod subscriptions;
mod temporary;
mod users;
mod view_ids;

use std::{collections::BTreeSet, fmt, io};

use model::{ClusterVersion, CounterId, Incarnation, NodeId, Result, ShardId, Version};
use serde::{Deserialize, Serialize};

use self::{
    draft::Draft,
    fault::Fault,
    quota::Usage,
    rows::{ReadRows, Rows, Space},
};
use crate::{
    Change, IntentId, Limits, Step, User,
    member::Profile,
    records::{Key, Record, Records},
};

/// The part of the state that a voter keeps in memory. All of it, the objects and the manifests are also among its `Rows`.
#[derive(Debug, PartialEq)]
pub struct State {
    pub records: Records,
    ledger: Ledger,
    small_commits: small_commits::SmallCommits,
    last_begun: effects::LastBegun,
    pub limits: &'static Limits,
}

/// What only voters know.
#[derive(Debug, Default, PartialEq, Serialize, Deserialize)]
struct Ledger {
    last_node: u32,
    last_table: u32,
    next_shard: ShardId,
    intents: Intents,
    /// How many segments any version from the GC watermark on can see.
    listings: u64,
    usage: Usage,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Intents {
    last: IntentId,
    pub open: BTreeSet<IntentId>,
}

impl Intents {
    pub fn is_over(&self, intent: IntentId) -> bool {
        intent <= self.last && !self.open.contains(&intent)
    }
}

/// A later build replays what an earlier one logged, so no command ever changes its meaning or its limits.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Command {
    /// Answers with the new node's id. The token, which the node keeps on its disk, makes asking twice harmless.
    Join {
        token: u128,
        profile: Profile,
    },
    /// A member has started again. Like all commands that make no id, it answers with the version.
    Return {
        node: NodeId,
        token: u128,
        incarnation: Incarnation,
        profile: Profile,
    },
    SetVoters(Vec<NodeId>),
    ReserveTableId,
    BeginWrite,
    Commit {
        intent: IntentId,
        changes: Changes,
    },
    Abort(Vec<IntentId>),
    Move(Vec<Step>),
    /// Raises the GC watermark, and forgets all that only earlier versions saw.
    Collect(Version),
    /// Keeps one part of a large commit until its intent ends.
    KeepPart(Part),
    /// Makes or replaces a user, on the word of one who holds the cluster's secret.
    Appoint(User),
    /// As `Join`, with the newest cluster version of the node's build. Only old logs have a `Join` or a `Return`.
    JoinWith {
        build: ClusterVersion,
        token: u128,
        profile: Profile,
    },
    /// As `Return`, likewise.
    ReturnWith {
        build: ClusterVersion,
        node: NodeId,
        token: u128,
        incarnation: Incarnation,
        profile: Profile,
    },
    /// Marks a member, living or dead, as one that should lose its replicas and its vote. It is never active again.
    Drain(NodeId),
    /// Takes the next values of a sequence, and answers with how many it had given out before.
    Draw {
        counter: CounterId,
        count: u32,
    },
    /// Opens so many intents with consecutive ids, and answers with the last.
    BeginWrites(u32),
    /// As `Draw`, which is for the offset 0. Either fails unless the counter has that offset, which the answer cannot tell.
    DrawWithOffset {
        counter: CounterId,
        count: u32,
        offset: i64,
    },
    /// Gives up the files of rows that none of these versions sees.
    KeepReadable(readable::Readable),
    /// Only bookmarks and derived tables keep versions before this one, and no drain waits for those.
    EndDrains(Version),
    /// For when no commit follows that could carry it.
    TookEffect(effects::Effects),
}

impl Command {
    pub fn effects(&self) -> Option<&effects::Effects> {
        match self {
            Self::TookEffect(effects) => Some(effects),
            Self::Commit { changes, .. } => match &changes.last_part[..] {
                [.., crate::Change::TookEffect(effects), _] => Some(effects),
                _ => None,
            },
            _ => None,
        }
    }
}

/// All of one commit's changes.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Changes {
    /// Tells the parts of this try from those of one after which the writer was told to top up.
    draw: u64,
    pub earlier_parts: u64,
    pub last_part: Vec<Change>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Part {
    pub intent: IntentId,
    draw: u64,
    index: u64,
    pub changes: Vec<Change>,
}

/// An id or a version, or why the command was refused.
pub type Outcome = Result<u64>;

impl State {
    /// Empty rows give the state before the first command.
    pub fn load(rows: &impl ReadRows, limits: &'static Limits) -> io::Result<Self> {
        let (ledger, version, gc_watermark) = rows.read(&Space::Ledger.key([]))?.unwrap_or_default();
        let entries = rows.scan(Space::Record.key([]), &Space::Record.key([]))?.map(|row| Ok(row?.1));
        let records = Records::new(entries.collect::<io::Result<_>>()?, version, gc_watermark);
        Ok(Self { records, ledger, small_commits: Default::default(), last_begun: Default::default(), limits })
    }

    pub fn intents(&self) -> &Intents {
        &self.ledger.intents
    }

    pub fn listings(&self) -> u64 {
        self.ledger.listings
    }

    pub fn usage(&self) -> Usage {
        self.ledger.usage
    }

    /// After an `Err` neither the state nor the rows may be used again.
    pub fn apply(&mut self, rows: &mut Rows, command: Command) -> io::Result<Outcome> {
        self.last_begun.0 = None;
        // They count even if the commit that carries them fails.
        command.effects().map_or(Ok(()), |effects| effects.record(rows))?;
        let outcome = Fault::sort(self.run(rows, command))?;
        rows.write(&Space::Ledger.key([]), &(&self.ledger, self.records.version, self.records.gc_watermark))?;
        Ok(outcome)
    }

    fn run(&mut self, rows: &mut Rows, command: Command) -> Result<u64, Fault> {
        match command {
            Command::Join { token, profile } => return Ok(self.join(rows, token, profile)?.0.into()),
            Command::ReserveTableId => {
                self.ledger.last_table += 1;
                return Ok(self.ledger.last_table.into());
            }
            Command::Draw { counter, count } => return self.draw(rows, counter, count, 0),
            Command::DrawWithOffset { counter, count, offset } => return self.draw(rows, counter, count, offset),
            Command::BeginWrite => return Ok(self.begin_write(rows)?.0),
            Command::BeginWrites(count) => {
                (0..count).try_for_each(|_| self.begin_write(rows).map(drop))?;
                return Ok(self.ledger.intents.last.0);
            }
            Command::Commit { intent, changes } => return self.commit(rows, intent, &changes),
            Command::KeepPart(part) => self.keep_part(rows, part)?,
            Command::Return { node, token, incarnation, profile } => {
                self.readmit(rows, node, incarnation, profile)?;
                self.bind_token(rows, token, node)?
            }
            Command::JoinWith { build, token, profile } => {
                return Ok(self.join_with(rows, build, token, profile)?.0.into());
            }
            Command::ReturnWith { build, node, token, incarnation, profile } => {
                builds::check_build(build, self.cluster_version())?;
                self.run(rows, Command::Return { node, token, incarnation, profile })?;
                self.record_build(rows, node, build)?
            }
            Command::SetVoters(voters) => {
                let mut draft = Draft::default();
                draft.put_if_new(&self.records, Key::Voters, Record::Voters(voters));
                self.publish(rows, draft)?;
            }
            Command::Appoint(user) => self.appoint(rows, user)?,
            Command::Drain(node) => self.drain_for_good(rows, node)?,
            Command::Abort(intents) => self.abort(rows, intents)?,
            Command::Move(steps) => self.take_steps(rows, steps)?,
            Command::KeepReadable(versions) => readable::narrow(rows, &versions)?,
            Command::EndDrains(oldest) => self.end_drains(rows, oldest)?,
            Command::TookEffect(_) => {}
            Command::Collect(gc_watermark) => self.collect(rows, gc_watermark)?,
        }
        Ok(self.records.version.0)
    }

    fn next_version(&self) -> Version {
        Version(self.records.version.0 + 1)
    }

    /// Makes a new version of the draft, unless it is empty.
    fn publish(&mut self, rows: &mut Rows, mut draft: Draft) -> io::Result<()> {
        if draft.is_empty() {
            return Ok(());
        }
        self.raise_cluster_version(&mut draft);
        let version = self.next_version();
        if let Some(&cluster) = draft.cluster_version(&self.records).filter(|it| **it >= ClusterVersion::V4) {
            if self.cluster_version() < cluster {
                mentions::build(rows, version, [self.cluster_version(), cluster])?;
            }
            mentions::follow(rows, &mut draft.objects, cluster)?;
            if cluster >= ClusterVersion::V7 {
                if self.cluster_version() < ClusterVersion::V7 {
                    self.give_views_ids(rows, version)?;
                }
                view_ids::follow(rows, &mut draft.objects)?;
            }
        }
        self.small_commits.note(version, &draft, self.limits);
        removals::record(rows, version, &draft.removals)?;
        log::record(rows, version, &draft.logged)?;
        let slicing = (self.cluster_version() >= ClusterVersion::V10).then_some(self.limits);
        self.counting_inlined(rows, |rows| inlined::record(rows, version, &draft.inlined, slicing))?;
        for (key, object) in draft.objects.changes() {
            objects::write(rows, (key.clone(), version, object.clone()))?;
            if let (objects::ObjectKey::Table(dropped), None) = (key, object) {
                history::forget(rows, *dropped)?;
            }
        }
        let (records, edits) = draft.into_parts();
        for edit in edits {
            self.ledger.listings += manifests::edit(rows, edit, version)?;
        }
        for (key, record) in records {
            if let Some(ended) = self.records.replace(&key, record, version) {
                ended::write(rows, &ended)?;
                ended::index_replicas(rows, &ended)?;
            }
            match self.records.entry(&key) {
                Some(entry) => rows.write(&record_key(&key), &(&key, entry))?,
                None => rows.erase(&record_key(&key))?,
            }
        }
        self.records.version = version;
        Ok(())
    }

    fn collect(&mut self, rows: &mut Rows, gc_watermark: Version) -> io::Result<()> {
        self.records.gc_watermark = gc_watermark.min(self.records.version).max(self.records.gc_watermark);
        ended::forget_below(rows, self.records.gc_watermark)?;
        objects::forget_below(rows, self.records.gc_watermark)?;
        manifests::forget_below(rows, self.records.gc_watermark, |_, _, _| {
            self.ledger.listings -= 1;
            Ok(())
        })?;
        removals::forget_below(rows, self.records.gc_watermark)?;
        let gc_watermark = self.records.gc_watermark;
        log::forget_below(rows, gc_watermark)?;
        self.counting_inlined(rows, |rows| inlined::forget_below(rows, gc_watermark))?;
        self.end_drains(rows, gc_watermark)
    }

    /// All inlined rows together count as one listing, so that a cluster which has only those is not taken for empty.
    fn counting_inlined(&mut self, rows: &mut Rows, edit: impl FnOnce(&mut Rows) -> io::Result<()>) -> io::Result<()> {
        self.ledger.listings -= inlined::stored_bytes(rows)?.min(1);
        edit(rows)?;
        self.ledger.listings += inlined::stored_bytes(rows)?.min(1);
        Ok(())
    }
}

fn record_key(key: &Key) -> Vec<u8> {
    [&Space::Record.key([])[..], &model::encode(key)].concat()
}

/// Raft prints commands in its traces, where a commit's thousands of segments have no place.
impl fmt::Display for Command {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Commit { intent, .. } => write!(f, "Commit({intent})"),
            Self::KeepPart(part) => write!(f, "KeepPart({})", part.intent),
            Self::Move(steps) => write!(f, "Move({} steps)", steps.len()),
            small => write!(f, "{small:?}"),
        }
    }
}
