//! `shardline.advice`: the cluster's queries, one of each fingerprint, planned again with one table distributed otherwise.
//!
//! The planner says by what share a query's bytes would shrink or grow, and its runs say how many bytes that is. So a
//! join that is local today, and would no longer be, counts against a change.
//!
//! Advice tells on which columns statements join, so it is drawn only from those that its reader may see.

use std::{
    collections::{BTreeMap, HashMap, hash_map::Entry},
    sync::Arc,
};

use catalog::{Change, Snapshot};
use coordinator::{Scope, View, query_of, tables_read};
use expression::Environment;
use model::{Assignment, Distribution, Error, NodeId, Result, SqlState, Table, TableId};
use planner::{Context, Forecast, Planner};
use sql::Parameters;

use crate::{
    Caller, Viewer,
    fingerprints::QueryFingerprint,
    peers::{Peers, Question, share_bytes},
    user_tables::UserTables,
};

/// Each fingerprint is planned once for each change to a table that it reads. These keep that to a few seconds at worst.
const MAX_FINGERPRINTS: usize = 100;
const MAX_CHANGES: usize = 40;

/// A change must save this much, and this share of what the statements that read the table have moved. Less is within
/// the error of the estimates.
const LEAST_SAVED_BYTES: f64 = 256e3;
const LEAST_SAVED_SHARE: f64 = 0.1;

/// Every node keeps all of a replicated table, and builds a hash table of all of it for every join.
const MAX_REPLICATED_BYTES: u64 = 32 << 20;

/// So it is only for a table that is read together with one of at least this many times its rows.
const LARGER_PARTNER: u64 = 4;

/// With fewer values for each node, or with one value that alone is half a node's share, a key would be skewed.
const LEAST_VALUES_PER_NODE: f64 = 64.0;
const MOST_OF_A_NODE: f64 = 0.5;

/// A row that is written anew goes to its shard's owner, and on to two more replicas.
const TRIPS_OF_A_REWRITE: u64 = 3;

pub struct Advice {
    /// As it would be.
    pub table: Arc<Table>,
    pub saved_bytes: u64,
    /// About what the change itself moves.
    pub change_bytes: u64,
    /// The runs of statements that read the table.
    pub runs: u64,
}

/// A fingerprint, with what the planner expects of one run today.
struct Priced {
    fingerprint: QueryFingerprint,
    today: Forecast,
    tables: Vec<TableId>,
}

struct Adviser<'a> {
    scope: &'a Scope,
    environment: &'a Environment,
    snapshot: &'a Arc<Snapshot>,
    assignment: Arc<Assignment>,
}

/// The best change for each table that would gain by one, best first. Each supposes that the others are not made.
pub async fn advise(
    caller: &Caller,
    viewer: Viewer,
    peers: &Peers,
    view: &View,
    nodes: &[NodeId],
) -> Result<Vec<Advice>> {
    let assignment = Arc::new(Assignment::new(view.snapshot.shard_map(), &[])?);
    let adviser =
        Adviser { scope: &caller.scope, environment: &caller.environment, snapshot: &view.snapshot, assignment };
    let mut fingerprints = Vec::new();
    for fingerprint in gather(peers, nodes, viewer).await {
        if let Some((today, tables)) = adviser.forecast(&fingerprint, adviser.snapshot).await? {
            fingerprints.push(Priced { fingerprint, today, tables });
        }
    }
    let mut advice = Vec::new();
    for table in adviser.changes(&fingerprints) {
        advice.extend(adviser.weigh(table, &fingerprints).await?);
    }
    advice.sort_by_key(|it| std::cmp::Reverse(it.saved_bytes));
    let mut advised = std::collections::BTreeSet::new();
    advice.retain(|it| advised.insert(it.table.id));
    Ok(advice)
}

/// The latest, and not the costliest: those that move nothing are what a change must not spoil.
async fn gather(peers: &Peers, nodes: &[NodeId], viewer: Viewer) -> Vec<QueryFingerprint> {
    let limit_bytes = share_bytes(nodes.len());
    let mut all: Vec<QueryFingerprint> = peers.gather(nodes, || Question::Fingerprints { viewer, limit_bytes }).await;
    all.sort_by_key(|fingerprint| -fingerprint.seen_micros);
    let (mut fingerprints, mut positions) = (Vec::<QueryFingerprint>::new(), HashMap::<u64, usize>::new());
    for fingerprint in all {
        match positions.entry(fingerprint.hash) {
            Entry::Occupied(at) => fingerprints[*at.get()].add(fingerprint),
            Entry::Vacant(none) => {
                none.insert(fingerprints.len());
                fingerprints.push(fingerprint);
            }
        }
    }
    fingerprints.truncate(MAX_FINGERPRINTS);
    fingerprints
}

impl Adviser<'_> {
    /// Tables as they could be, for those that the costliest fingerprints read.
    fn changes(&self, fingerprints: &[Priced]) -> Vec<Arc<Table>> {
        let mut at_stake = BTreeMap::<(TableId, Option<&Vec<usize>>), u64>::new();
        for Priced { fingerprint, today, tables } in fingerprints {
            let keys = today.keys.iter().map(|(table, key)| (*table, Some(key)));
            for change in keys.chain(tables.iter().map(|&table| (table, None))) {
                *at_stake.entry(change).or_default() += fingerprint.wire_bytes;
            }
        }
        let mut changes = Vec::from_iter(at_stake.into_iter().filter(|&(_, bytes)| bytes as f64 >= LEAST_SAVED_BYTES));
        changes.sort_by_key(|&(_, bytes)| std::cmp::Reverse(bytes));
        let changed = |((id, key), _): ((TableId, Option<&Vec<usize>>), u64)| {
            let table = self.snapshot.table_by_id(id)?;
            let distribution = key.cloned().map_or(Distribution::Replicated, Distribution::Hashed);
            let is_sound = key.map_or_else(|| self.is_small(id, fingerprints), |key| self.is_even(id, key));
            (is_sound && distribution != table.distribution)
                .then(|| Arc::new(Table { distribution, ..Table::clone(&table) }))
        };
        changes.into_iter().filter_map(changed).take(MAX_CHANGES).collect()
    }

    fn is_small(&self, table: TableId, fingerprints: &[Priced]) -> bool {
        let mut partners = fingerprints.iter().filter(|it| it.tables.contains(&table)).flat_map(|it| &it.tables);
        self.snapshot.bytes(table) <= MAX_REPLICATED_BYTES
            && partners.any(|&other| self.snapshot.rows(other) >= LARGER_PARTNER * self.snapshot.rows(table))
    }

    fn is_even(&self, table: TableId, key: &[usize]) -> bool {
        let (stats, nodes) = (self.scope.node.shards.table_stats(self.snapshot, table), self.nodes() as f64);
        key.iter().filter_map(|&position| stats.columns.get(position)).any(|column| {
            let commonest = column.frequent.first().map_or(0.0, |&(_, share)| share).max(column.null_share);
            column.distinct >= LEAST_VALUES_PER_NODE * nodes && commonest * nodes <= MOST_OF_A_NODE
        })
    }

    async fn weigh(&self, table: Arc<Table>, fingerprints: &[Priced]) -> Result<Option<Advice>> {
        let changed = self.snapshot.with_uncommitted(&[Change::AlterTable(table.clone())])?;
        let (mut saved, mut moved, mut runs) = (0.0, 0.0, 0);
        for priced in fingerprints.iter().filter(|it| it.tables.contains(&table.id)) {
            let Some((then, _)) = self.forecast(&priced.fingerprint, &changed).await? else { return Ok(None) };
            saved += priced.saved_bytes(then.wire_bytes);
            moved += priced.fingerprint.wire_bytes as f64;
            runs += priced.fingerprint.runs;
        }
        let is_replicated = table.distribution == Distribution::Replicated;
        let trips = if is_replicated { self.nodes() as u64 } else { TRIPS_OF_A_REWRITE };
        let change_bytes = self.snapshot.bytes(table.id) * trips;
        // Replicating spares nearly any join its exchange, so it is advised only once it would have paid for itself.
        let least =
            LEAST_SAVED_BYTES.max(LEAST_SAVED_SHARE * moved).max(if is_replicated { change_bytes as f64 } else { 0.0 });
        Ok((saved >= least).then_some(Advice { table, saved_bytes: saved as u64, change_bytes, runs }))
    }

    /// With the tables that it reads. None if it no longer binds, as after a rename or a drop.
    async fn forecast(
        &self,
        fingerprint: &QueryFingerprint,
        snapshot: &Snapshot,
    ) -> Result<Option<(Forecast, Vec<TableId>)>> {
        tokio::task::yield_now().await;
        self.scope.node.shards.fetch_statistics(snapshot, fingerprint.tables.clone()).await;
        match self.scope.watched(|| self.plan(fingerprint, snapshot)) {
            Err(error) if [SqlState::QUERY_CANCELED, SqlState::OUT_OF_MEMORY].contains(&error.state) => Err(error),
            planned => Ok(planned.ok()),
        }
    }

    fn plan(&self, fingerprint: &QueryFingerprint, snapshot: &Snapshot) -> Result<(Forecast, Vec<TableId>)> {
        let environment = Environment { search_path: fingerprint.search_path.clone(), ..self.environment.clone() };
        let parsed =
            sql::parse(&fingerprint.text)?.pop().ok_or_else(|| Error::internal("a fingerprint has no statement"))?;
        let bound =
            sql::bind(&parsed, &UserTables(snapshot), &environment, Parameters::Values(&fingerprint.parameters))?;
        let (query, goal) = query_of(bound.statement)?;
        let (node, tables) = (&self.scope.node, tables_read(&query));
        let context = Context {
            derived: vec![],
            assignment: self.assignment.clone(),
            coordinator: node.catalog.me(),
            cluster_version: snapshot.cluster_version(),
            replicated_from: None,
            may_inline: false,
            stats: tables.iter().map(|&table| (table, node.shards.table_stats(snapshot, table))).collect(),
            settings: planner::Settings::default(),
            memory_bytes: node.governor.account().share_bytes() as u64,
            seed: fingerprint.hash,
        };
        Ok((Planner::new(query, goal, context)?.forecast(), tables))
    }

    fn nodes(&self) -> usize {
        self.assignment.owners().len()
    }
}

impl Priced {
    /// Over all runs, if one were expected to move `then` bytes. A loss is negative.
    fn saved_bytes(&self, then: f64) -> f64 {
        let today = self.today.wire_bytes;
        // What was measured tells nothing of exchanges that did not run, nor of a layout that has changed since.
        match then < today && self.tables == self.fingerprint.tables {
            true => self.fingerprint.wire_bytes as f64 * (1.0 - then / today),
            false => self.fingerprint.runs as f64 * (today - then),
        }
    }
}
