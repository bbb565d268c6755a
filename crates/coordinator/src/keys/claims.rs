//! The keys that a transaction has added, and what its commit does when the catalog doubts them.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use arrow::array::ArrayRef;
use catalog::{Change, Intent, KeyClaim, KeyDigest, NewKeys, Pin, concurrent_update};
use futures::future::BoxFuture;
use memory::Reservation;
use model::{
    Error, QueryId, Result, RowId, SqlState, Table, TableId, Version,
    hash::{key_hashes, remix},
};
use shards::{KeyChecker, Written};
use sql::KeyUse;
use tokio::time::{Instant, sleep};

use super::{
    Reliance, first_key,
    queries::{KeyQuery, NewRows},
    violation,
};
use crate::{Coordinator, Run, Scope, View};

/// A commit lists up to this many keys, for all of its tables. That is more than the rows that it can inline by default.
const LISTED_KEYS: u64 = 1 << 14;

/// What a digest takes in a set, and in the copies that a commit makes.
const DIGEST_BYTES: usize = 24;

/// Each further check needs another writer to have waited out this one's turn, which doubles every time.
const MOST_CHECKS: u32 = 10;

/// A turn lasts twice as long as the latest check did, and this much more for the rounds of Raft around it.
const TURN_SLACK: Duration = Duration::from_millis(250);

/// If its holder dies, a turn stops the table's writers for all of its length.
const LONGEST_TURN: Duration = Duration::from_secs(10);

/// A writer that waits for another's turn tries again after half of its wait so far, but within these bounds.
const PAUSES: (Duration, Duration) = (Duration::from_millis(5), Duration::from_millis(100));

/// It keeps the keys of rows that were deleted or rolled back since. Those can only cause a check that finds nothing.
#[derive(Default)]
pub struct Claims {
    tables: BTreeMap<TableId, Claim>,
    listed_keys: u64,
    memory: Option<Reservation>,
}

struct Claim {
    /// None if they are too many.
    digests: Option<Digests>,
    /// As `KeyUse::AddsIfAbsent`.
    is_conditional: bool,
}

impl Default for Claim {
    fn default() -> Self {
        Self { digests: Some(Digests::default()), is_conditional: false }
    }
}

#[derive(Default)]
pub struct Digests(BTreeSet<KeyDigest>);

impl Claims {
    /// Notes that so many keys are added. Unless that makes them too many to list, the caller must add their digests.
    pub(super) fn of(&mut self, node: &Coordinator, table: TableId, how: KeyUse, keys: u64) -> Option<&mut Digests> {
        let claim = self.tables.entry(table).or_default();
        claim.is_conditional |= matches!(how, KeyUse::AddsIfAbsent | KeyUse::AddsAbsent);
        claim.digests.take_if(|_| self.listed_keys + keys > LISTED_KEYS);
        let digests = claim.digests.as_mut()?;
        self.listed_keys += keys;
        self.memory
            .get_or_insert_with(|| node.uncommitted.reservation())
            .resize(self.listed_keys as usize * DIGEST_BYTES);
        Some(digests)
    }

    /// Makes the commit wait for others' turns on the table, and lets it take one.
    pub fn queue_for(&mut self, table: TableId) {
        self.tables.entry(table).or_default();
    }

    pub fn first_table(&self) -> Option<TableId> {
        self.tables.keys().next().copied()
    }

    pub fn is_empty(&self) -> bool {
        self.tables.is_empty()
    }
}

impl Digests {
    /// Says whether all of them were new.
    pub(super) fn add(&mut self, key: &[ArrayRef], nulls_distinct: bool) -> bool {
        let counts = |row: usize| !nulls_distinct || key.iter().all(|column| column.is_valid(row));
        let hashes = key_hashes(key, key[0].len()).into_iter().enumerate().filter(|&(row, _)| counts(row));
        hashes.filter(|&(_, hash)| !self.0.insert((hash as u32).to_le_bytes())).count() == 0
    }
}

fn turn_for(work: Duration) -> Duration {
    (2 * work + TURN_SLACK).min(LONGEST_TURN)
}

/// Asks the table's other writers to wait for a write that is about to begin, and will take about as long as `work`.
pub async fn take_turn(node: &Coordinator, intent: &Intent, (table, work): (TableId, Duration)) -> Result<()> {
    ask_others_to_wait(node, intent, Change::TakeTurn { table, millis: turn_for(work).as_millis() as u32 }).await
}

/// `change` must be one that leaves the intent open.
pub async fn ask_others_to_wait(node: &Coordinator, intent: &Intent, change: Change) -> Result<()> {
    match node.catalog.commit(intent, vec![change]).await {
        // Nothing can have been written.
        Err(error) if error.state == SqlState::COMPLETION_UNKNOWN => {
            Err(Error::new(SqlState::NODE_UNAVAILABLE, "the catalog cannot be reached"))
        }
        // A turn serves only progress, so the write goes on with or without it.
        _ => Ok(()),
    }
}

struct Checker {
    /// It sees the transaction's snapshot, and all of its writes.
    run: Run,
    tables: Vec<Claimed>,
    checked: Version,
    /// Of `checked`, whose rows the next check may read.
    pin: Option<Pin>,
    checks: u32,
    turn: Duration,
    /// The refusal that names another writer's turn, and when it first came.
    waiting: Option<(Error, Instant)>,
    /// When it first met any of the turns that have held it up in a row.
    held_up: Option<Instant>,
}

struct Claimed {
    table: Arc<Table>,
    /// Only its count and its kept rows.
    written: Written,
    keys: NewKeys,
    is_conditional: bool,
    partitions: Option<Reliance>,
}

/// For the commit of `writes`, which `view` shows. `partitioned` has each such table that the transaction has changed.
pub fn checker(
    scope: &Scope,
    view: View,
    (mut claims, mut partitioned): (Claims, BTreeMap<TableId, Reliance>),
    writes: &[(Arc<Table>, Written)],
) -> Box<dyn KeyChecker> {
    let writes = BTreeMap::from_iter(writes.iter().map(|(table, written)| (table.origin, written)));
    let origins = BTreeSet::from_iter(writes.keys().chain(partitioned.keys()).copied());
    let claimed = |origin| {
        let table = view.snapshot.table_by_origin(origin)?;
        // Nobody else can write to a table that the transaction has made.
        view.pin.snapshot().table_by_id(table.id)?;
        let (written, partitions) = (writes.get(&origin), partitioned.remove(&origin));
        let claim = written.and(claims.tables.remove(&table.id));
        let Claim { digests, is_conditional } = claim.or_else(|| partitions.as_ref().map(|_| Claim::default()))?;
        let keys = digests.map_or(NewKeys::Unlisted, |digests| NewKeys::Listed(digests.0.into_iter().collect()));
        let bare = |it: &&Written| Written { rows: it.rows, kept: it.kept.clone(), ..Written::default() };
        Some(Claimed { table, written: written.map(bare).unwrap_or_default(), keys, is_conditional, partitions })
    };
    let (tables, checked) = (origins.into_iter().filter_map(claimed).collect(), view.snapshot.version());
    let id = QueryId(remix(view.intent.unwrap_or_default().0, 0));
    let run = Run::new(scope.clone(), view, None, id);
    Box::new(Checker { run, tables, checked, pin: None, checks: 0, turn: Duration::ZERO, waiting: None, held_up: None })
}

impl KeyChecker for Checker {
    fn claims(&self) -> Vec<Change> {
        let waited = self.waiting.as_ref().map_or(Duration::ZERO, |(_, since)| since.elapsed());
        let waited = self.held_up.map(|since| since.elapsed()).filter(|&all| all >= LONGEST_TURN).unwrap_or(waited);
        let (checked, turn_millis, waited_millis) =
            (self.checked, self.turn.as_millis() as u32, waited.as_millis() as u32);
        let claim =
            |it: &Claimed| KeyClaim { table: it.table.id, keys: it.keys.clone(), checked, turn_millis, waited_millis };
        let events = self.tables.iter().filter_map(|it| it.partitions.as_ref()?.change(it.table.id));
        self.tables.iter().map(claim).map(Change::ClaimKeys).chain(events).collect()
    }

    fn ask_for_turn(&mut self, took: Duration) {
        self.turn = turn_for(took.max(self.turn));
    }

    fn heed(&mut self, refusal: Error) -> BoxFuture<'_, Result<()>> {
        Box::pin(async move {
            self.waiting.take_if(|(earlier, _)| *earlier != refusal);
            if refusal.state == SqlState::NOT_ITS_TURN {
                // The holder of the turn may need this ticket.
                self.run.ticket.release();
                self.held_up.get_or_insert_with(Instant::now);
                let waited = self.waiting.get_or_insert((refusal, Instant::now())).1.elapsed();
                sleep((waited / 2).clamp(PAUSES.0, PAUSES.1)).await;
                return Ok(());
            }
            self.held_up = None;
            self.checks += 1;
            if self.checks > MOST_CHECKS {
                return Err(
                    concurrent_update().with_detail("Others kept adding rows while it compared them with its own.")
                );
            }
            let (began, scope) = (Instant::now(), self.run.scope.clone());
            scope.guard(self.check_again()).await?;
            self.ask_for_turn(began.elapsed());
            Ok(())
        })
    }
}

impl Checker {
    /// Compares its rows with those that others have added since it last looked.
    async fn check_again(&mut self) -> Result<()> {
        let catalog = self.run.scope.node.catalog.clone();
        let (before, latest) = (catalog.at(self.checked).await?, catalog.latest());
        let pin = catalog.hold(latest.clone());
        let first = RowId { write: self.run.view.intent.unwrap_or_default().0, number: 0 };
        for Claimed { table, written, keys, is_conditional, partitions } in &mut self.tables {
            // The commit finds out by itself that a table is gone.
            let Some(now) = latest.table_by_id(table.id) else { continue };
            widen(&mut self.run.view, table, &now)?;
            let (new, versions) = (NewRows::new(table, written, first)?, (self.checked, latest.version()));
            if let Some(partitions) = partitions {
                partitions.check(&mut self.run, (table, new.as_changes()), self.checked, &latest).await?;
            }
            let size = latest.size(table.id);
            if size.written <= self.checked || keys.is_empty() {
                continue;
            } else if size.truncated > self.checked {
                return Err(concurrent_update().with_detail(format!("Table \"{}\" was truncated.", table.name)));
            }
            let added_rows = size.stored_rows.abs_diff(before.size(table.id).stored_rows).max(1);
            for (name, key) in table.properties.enforced_keys() {
                let query = KeyQuery::new(table, key).added_by_others(&new, versions, added_rows);
                match first_key(&mut self.run, query, table, key).await? {
                    Some(found) if *is_conditional => {
                        return Err(
                            concurrent_update().with_detail(format!("Another transaction has added key {found}."))
                        );
                    }
                    Some(found) => return Err(violation(name, &found)),
                    None => {}
                }
            }
        }
        (self.checked, self.pin) = (latest.version(), Some(pin));
        Ok(())
    }
}

/// Gives the transaction's `table` the columns that it has gained by `now`, without which others' rows cannot be read.
fn widen(view: &mut View, table: &mut Arc<Table>, now: &Table) -> Result<()> {
    let is_retyped = table.columns.iter().zip(&now.columns).any(|(ours, now)| ours.ty.is_narrower_than(now.ty));
    if now.columns.len() <= table.columns.len() && !is_retyped {
        return Ok(());
    } else if !now.columns.starts_with(&table.columns) {
        return Err(concurrent_update().with_detail(format!("Table \"{}\" was altered.", table.name)));
    }
    Arc::make_mut(table).columns.clone_from(&now.columns);
    let change = [Change::AlterTable(table.clone())];
    view.snapshot = view.snapshot.with_uncommitted(&change)?;
    view.uncommitted.extend(change);
    Ok(())
}
