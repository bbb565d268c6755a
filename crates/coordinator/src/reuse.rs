//! A statement's side of derived tables: which it may read, and what the adviser is to hear of it.

use std::{mem, sync::Arc};

use bytes::Bytes;
use catalog::{Freshness, Pin, Snapshot};
use memory::{Account, Cache};
use model::{
    Assignment, Error, NodeId, Result, SqlState, Table, TableId,
    derived::{Available, Changed, Definition, Demand, Lag},
    logical::{Logical, Query},
    plan::Profile,
};
use parking_lot::Mutex;
use planner::Settings;
use serde::{Deserialize, Serialize};
use shards::Written;
use tokio::sync::Notify;

use crate::{Run, tables_read};

/// Decoded definitions take about this many times their stored size, and a node keeps so much of them.
const DECODED_TIMES: usize = 16;
const DECODED_BYTES: usize = 1 << 20;

/// What a stage costs beside its operators, in core-seconds: for each node that it wakes, and each byte that it sends.
const WAKE_SECONDS: f64 = 1e-3;
const BYTE_SECONDS: f64 = 5e-9;

/// No derived table makes a statement much cheaper than this, so the adviser does not hear of those that are.
pub const LEAST_COST_SECONDS: f64 = 0.015;

/// What a node keeps between two messages to the adviser. A busy node's are a sample.
const NOTED_STATEMENTS: usize = 16;
const NOTED_USES: usize = 1024;
const DEMANDS_PER_STATEMENT: usize = 8;
const DEMAND_BYTES: usize = 2 << 10;

/// What a derived table holds, and why it exists.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Derivation {
    pub definition: Arc<Definition>,
    /// None if an admin has asked for it.
    pub reason: Option<Reason>,
}

/// What the adviser knew when it had a table built. Costs are in core-seconds.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Reason {
    pub statements: u64,
    pub seconds_each: f64,
    pub build_seconds: f64,
}

/// What a node has to tell the adviser.
#[derive(Default, Serialize, Deserialize)]
pub struct Notes {
    /// Those of each statement, with its measured cost.
    pub demands: Vec<(Vec<Demand>, f64)>,
    pub uses: Vec<Use>,
    /// Derived tables whose readers have met a lost file.
    pub broken: Vec<TableId>,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Use {
    pub table: TableId,
    /// The cost of the whole statement, and how many derived tables it read.
    pub seconds: f64,
    pub one_of: usize,
    /// Of its cost without them, by the planner's estimates.
    pub saved_share: f64,
}

/// Neither ever changes under one id.
type Decoded = (Derivation, Arc<Table>);

/// What a node's statements share.
pub struct Reuse {
    /// By the cluster version too. None if this build cannot read the definition.
    decoded: Cache<(TableId, u16), Option<Decoded>>,
    notes: Mutex<Notes>,
    noted: Notify,
}

impl Derivation {
    /// Expressions are no stored format, and their meaning may depend on the build and on the cluster version. So the
    /// bytes begin with both, and under any other they are not read: the table is dropped instead.
    pub fn stored(&self, snapshot: &Snapshot) -> Bytes {
        [stamp(snapshot), model::encode(self)].concat().into()
    }

    fn read(stored: &[u8], snapshot: &Snapshot) -> Option<Self> {
        model::decode(stored.strip_prefix(&stamp(snapshot)[..])?).ok()
    }
}

fn stamp(snapshot: &Snapshot) -> Bytes {
    model::encode(&(transport::WIRE.version, snapshot.cluster_version()))
}

impl Reuse {
    pub(crate) fn new(account: &Account) -> Self {
        Self { decoded: Cache::new(DECODED_BYTES, account), notes: Mutex::default(), noted: Notify::new() }
    }

    pub fn derivation(&self, snapshot: &Snapshot, id: TableId) -> Option<Decoded> {
        let decode = || {
            let (stored, table) = snapshot.derived_definition(id).zip(snapshot.table_by_id(id)).ok_or(())?;
            let bytes = DECODED_TIMES * stored.len();
            Ok::<_, ()>((Derivation::read(&stored, snapshot).map(|derivation| (derivation, table)), bytes))
        };
        self.decoded.get_or_make((id, snapshot.cluster_version().0), decode).ok()?
    }

    /// None unless the table and the logged changes of its base tables add up to exactly what the snapshot sees.
    pub fn available(&self, snapshot: &Snapshot, id: TableId, freshness: &Freshness) -> Option<Available> {
        let (Derivation { definition, .. }, table) = self.derivation(snapshot, id)?;
        if snapshot.has_written(id) || !definition.fits(|base| snapshot.table_by_id(base)) {
            return None;
        }
        let changed = snapshot.churn_since(freshness)?.into_iter();
        let changed = changed.map(|(table, churn)| Changed { table, added: churn.added, deleted: churn.deleted });
        let changed = changed.filter(|changed| changed.rows() > 0).collect();
        Some(Available {
            definition,
            table,
            lag: Lag { after: freshness.through, through: snapshot.version(), changed },
        })
    }

    /// Waits until there are some.
    pub async fn take_notes(&self) -> Notes {
        self.noted.notified().await;
        mem::take(&mut self.notes.lock())
    }

    fn note(&self, add: impl FnOnce(&mut Notes)) {
        let notes = &mut *self.notes.lock();
        add(notes);
        notes.demands.truncate(NOTED_STATEMENTS);
        notes.uses.truncate(NOTED_USES);
        notes.broken.truncate(NOTED_USES);
        self.noted.notify_one();
    }
}

/// The derived tables of one query.
#[derive(Default)]
pub(crate) struct Offered {
    pub tables: Vec<Available>,
    /// Those that its latest plan reads. None while there is no plan.
    pub used: Option<Vec<TableId>>,
    /// The nodes that an attempt could not reach.
    unreachable: Vec<NodeId>,
    /// Those of a plan that met a lost file. It was one of theirs only if the query succeeds without them.
    suspects: Vec<TableId>,
    pub saved_share: f64,
    /// The copies that would have helped the plan that ran.
    wanted: Vec<Demand>,
}

impl Run {
    /// Its plans count as heavy however few rows they have. They are then slow wherever others work, which is no node's fault.
    pub fn stay_in_background(&mut self) {
        self.ticket.give_way();
        self.approach.stragglers_left = 0;
    }

    /// A plan that writes wakes all nodes. So few rows are computed as an answer is, and this node then loads them.
    pub async fn write_derived(&mut self, query: Query, table: Arc<Table>, has_few_rows: bool) -> Result<Written> {
        if !has_few_rows {
            return Box::pin(self.write(query, table, None)).await;
        }
        let (output, names) = (query.output.clone(), query.names.clone());
        let root = Logical::Input { columns: output.clone() };
        let rows = Box::pin(self.answer(query)).await?;
        let query = Query { shared: vec![], recursions: vec![], root, output, order: vec![], names };
        Box::pin(self.write(query, table, Some(rows))).await
    }

    /// Finds those that are made from no other tables than `read`.
    pub(crate) fn offer_derived(&mut self, read: &[TableId]) {
        self.derived = Offered::default();
        if self.scope.settings.reuse && self.part.is_none() && !read.is_empty() {
            let (reuse, snapshot) = (&self.scope.node.reuse, &self.view.snapshot);
            let all = snapshot.derived_tables();
            let relevant = all.iter().filter(|(_, it)| it.bases.iter().all(|(base, _)| read.contains(base)));
            self.derived.tables = relevant.filter_map(|(id, it)| reuse.available(snapshot, *id, it)).collect();
        }
    }

    /// For a query that has waited in the queue. If its tables are exactly as they were at its snapshot, it may as well read
    /// the latest version, with the derived tables that were built or refreshed meanwhile. Otherwise the backlog of an
    /// overload would have to be worked off at the old cost.
    pub(crate) fn catch_up_with_derived(&mut self, query: &Query) {
        let (old, latest) = (&self.view.snapshot, self.scope.node.catalog.latest());
        let only_reads = self.view.intent.is_none() && self.view.uncommitted.is_empty();
        if !self.scope.settings.reuse || !only_reads || !latest.is_later_on_same_cluster(old) {
            return;
        }
        let read = tables_read(query);
        let is_news = |(id, it): (TableId, Freshness)| {
            it.bases.iter().all(|(base, _)| read.contains(base))
                && old.freshness(id).is_none_or(|then| then.bases != it.bases)
        };
        let is_same =
            |&id: &TableId| latest.size(id).written <= old.version() && latest.table_by_id(id) == old.table_by_id(id);
        if latest.derived_tables().into_iter().any(is_news) && read.iter().all(is_same) {
            self.later_pin = Some(self.scope.node.catalog.hold(latest.clone()));
            self.view.snapshot = latest;
            self.offer_derived(&read);
        }
    }

    /// Notes which of them the plan reads, and keeps the versions from which it reads their differences.
    pub(crate) async fn hold_derived(&mut self, used: Vec<Available>) -> Result<Vec<Pin>> {
        self.derived.used = Some(used.iter().map(|it| it.table.id).collect());
        let mut pins = Vec::new();
        for lag in used.iter().map(|it| &it.lag).filter(|lag| !lag.changed.is_empty()) {
            pins.push(Box::pin(self.scope.node.catalog.hold_earlier(lag.after)).await?);
        }
        Ok(pins)
    }

    pub(crate) fn note_wanted_copies(&mut self, planner: &planner::Planner) {
        if self.is_worth_telling(self.totals.cost_seconds) {
            self.derived.wanted = self.scope.watched_aside(|| Ok(planner.wanted_copies())).unwrap_or_default();
        }
    }

    /// Whether the query is to be tried again on its base tables alone. A derived table may have lost a file, its
    /// difference may have been collected, and rows that the query would not have looked at may raise an error.
    pub(crate) fn doubts_derived(&mut self, error: &Error) -> bool {
        let is_failed_node = error.state == SqlState::NODE_UNAVAILABLE && !error.is_bad_replica;
        self.derived.unreachable.extend(error.culprit.filter(|_| is_failed_node));
        // The base tables may not need the shard that the derived one is in.
        let has_other_replicas = || {
            let out = [&self.derived.unreachable[..], &self.scope.node.catalog.silent()].concat();
            Assignment::new(self.view.snapshot.shard_map(), &out).is_ok()
        };
        let is_innocent = is_failed_node && has_other_replicas() || error.state == SqlState::QUERY_CANCELED;
        !is_innocent
            && !self.derived.tables.is_empty()
            && self.derived.used.as_ref().is_none_or(|used| !used.is_empty())
    }

    pub(crate) fn give_up_derived(&mut self, error: &Error) {
        tracing::warn!(query = %self.id, %error, "a query does without derived tables");
        let suspects = self.derived.used.take().filter(|_| error.state == SqlState::DATA_CORRUPTED).unwrap_or_default();
        self.derived = Offered { suspects, ..Offered::default() };
    }

    fn is_worth_telling(&self, seconds: f64) -> bool {
        // A plan that was forced says little about what the query costs.
        let is_natural = self.settings() == Settings::default() && !self.explain && self.part.is_none();
        is_natural
            && seconds > LEAST_COST_SECONDS
            && self.scope.node.reuse.notes.lock().demands.len() < NOTED_STATEMENTS
    }

    /// For a query whose last attempt has succeeded, at this cost.
    pub(crate) fn tell_adviser(&self, query: &Query, seconds: f64) {
        if !self.derived.suspects.is_empty() {
            self.scope.node.reuse.note(|notes| notes.broken.extend(&self.derived.suspects));
        }
        let (reuse, snapshot) = (&self.scope.node.reuse, &self.view.snapshot);
        if let Some(used) = self.derived.used.as_ref().filter(|used| !used.is_empty()) {
            let saved_share = self.derived.saved_share;
            reuse.note(|notes| {
                notes.uses.extend(used.iter().map(|&table| Use { table, seconds, one_of: used.len(), saved_share }))
            });
        }
        if !self.is_worth_telling(seconds) {
            return;
        }
        let demands = self.scope.watched_aside(|| {
            let stats = |table| (table, self.scope.node.shards.table_stats(snapshot, table));
            Ok(planner::derived::demands(query, &tables_read(query).into_iter().map(stats).collect()))
        });
        let demands = demands.into_iter().flatten().chain(self.derived.wanted.clone());
        let demands =
            Vec::from_iter(demands.filter(|it| model::encoded_len(it) <= DEMAND_BYTES).take(DEMANDS_PER_STATEMENT));
        if !demands.is_empty() {
            reuse.note(|notes| notes.demands.push((demands, seconds)));
        }
    }
}

pub(crate) fn cost_seconds(profile: &Profile) -> f64 {
    profile.cpu().as_secs_f64() + profile.nodes as f64 * WAKE_SECONDS + profile.wire_bytes() as f64 * BYTE_SECONDS
}

#[cfg(test)]
mod tests {
    use model::derived::Layout;

    use super::*;

    #[test]
    fn a_definition_from_another_build_is_not_read() {
        let (relations, conditions, keys, measures, order) = Default::default();
        let definition =
            Definition { relations, conditions, keys, measures, layout: Layout::Replicated, order, narrow: vec![] };
        let (derivation, snapshot) =
            (Derivation { definition: Arc::new(definition), reason: None }, Snapshot::default());
        let mut stored = derivation.stored(&snapshot).to_vec();
        assert_eq!(Derivation::read(&stored, &snapshot).unwrap().definition, derivation.definition);
        stored[0] ^= 1;
        assert!(Derivation::read(&stored, &snapshot).is_none());
    }
}
