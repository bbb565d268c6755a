//! The keys that a transaction has added, and what its commit does when the catalog doubts them.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use arrow::array::ArrayRef;
use catalog::{Change, KeyClaim, KeyDigest, NewKeys, concurrent_update};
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
    first_key,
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

#[derive(Default)]
pub struct Digests(BTreeSet<KeyDigest>);

impl Claims {
    /// Notes that so many keys are added. Unless that makes them too many to list, the caller must add their digests.
    pub(super) fn of(&mut self, node: &Coordinator, table: TableId, how: KeyUse, keys: u64) -> Option<&mut Digests> {
        let claim =
            self.tables.entry(table).or_insert(Claim { digests: Some(Digests::default()), is_conditional: false });
        claim.is_conditional |= how == KeyUse::AddsIfAbsent;
        claim.digests.take_if(|_| self.listed_keys + keys > LISTED_KEYS);
        let digests = claim.digests.as_mut()?;
        self.listed_keys += keys;
        self.memory
            .get_or_insert_with(|| node.uncommitted.reservation())
            .resize(self.listed_keys as usize * DIGEST_BYTES);
        Some(digests)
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

struct Checker {
    /// It sees the transaction's snapshot, and all of its writes.
    run: Run,
    tables: Vec<Claimed>,
    checked: Version,
    checks: u32,
    turn: Duration,
    /// The refusal that names another writer's turn, and when it first came.
    waiting: Option<(Error, Instant)>,
}

struct Claimed {
    table: Arc<Table>,
    /// Only its count and its kept rows.
    written: Written,
    keys: NewKeys,
    is_conditional: bool,
}

/// For the commit of `writes`, which `view` shows.
pub fn checker(scope: &Scope, view: View, mut claims: Claims, writes: &[(Arc<Table>, Written)]) -> Box<dyn KeyChecker> {
    let claimed = |(table, written): &(Arc<Table>, Written)| {
        // Nobody else can write to a table that the transaction has made.
        view.pin.snapshot().table_by_id(table.id)?;
        let Claim { digests, is_conditional } = claims.tables.remove(&table.id)?;
        let keys = digests.map_or(NewKeys::Unlisted, |digests| NewKeys::Listed(digests.0.into_iter().collect()));
        let written = Written { rows: written.rows, kept: written.kept.clone(), ..Written::default() };
        Some(Claimed { table: table.clone(), written, keys, is_conditional })
    };
    let (tables, checked) = (writes.iter().filter_map(claimed).collect(), view.snapshot.version());
    let id = QueryId(remix(view.intent.unwrap_or_default().0, 0));
    let run = Run::new(scope.clone(), view, None, id);
    Box::new(Checker { run, tables, checked, checks: 0, turn: Duration::ZERO, waiting: None })
}

impl KeyChecker for Checker {
    fn claims(&self) -> Vec<Change> {
        let waited = self.waiting.as_ref().map_or(Duration::ZERO, |(_, since)| since.elapsed());
        let (checked, turn_millis, waited_millis) =
            (self.checked, self.turn.as_millis() as u32, waited.as_millis() as u32);
        let claim =
            |it: &Claimed| KeyClaim { table: it.table.id, keys: it.keys.clone(), checked, turn_millis, waited_millis };
        self.tables.iter().map(claim).map(Change::ClaimKeys).collect()
    }

    fn heed(&mut self, refusal: Error) -> BoxFuture<'_, Result<()>> {
        Box::pin(async move {
            self.waiting.take_if(|(earlier, _)| *earlier != refusal);
            if refusal.state == SqlState::NOT_ITS_TURN {
                // The holder of the turn may need this ticket.
                self.run.ticket.release();
                let waited = self.waiting.get_or_insert((refusal, Instant::now())).1.elapsed();
                sleep((waited / 2).clamp(PAUSES.0, PAUSES.1)).await;
                return Ok(());
            }
            self.checks += 1;
            if self.checks > MOST_CHECKS {
                return Err(
                    concurrent_update().with_detail("Others kept adding keys while it compared them with its own.")
                );
            }
            let (began, scope) = (Instant::now(), self.run.scope.clone());
            scope.guard(self.check_again()).await?;
            self.turn = (2 * began.elapsed().max(self.turn) + TURN_SLACK).min(LONGEST_TURN);
            Ok(())
        })
    }
}

impl Checker {
    /// Compares its rows with those that others have added since it last looked.
    async fn check_again(&mut self) -> Result<()> {
        let catalog = &self.run.scope.node.catalog;
        let (before, latest) = (catalog.at(self.checked).await?, catalog.latest());
        let first = RowId { write: self.run.view.intent.unwrap_or_default().0, number: 0 };
        for Claimed { table, written, is_conditional, .. } in &self.tables {
            let size = latest.size(table.id);
            // The commit finds out by itself that a table is gone.
            if size.written <= self.checked || latest.table_by_id(table.id).is_none() {
                continue;
            } else if size.truncated > self.checked {
                return Err(concurrent_update().with_detail(format!("Table \"{}\" was truncated.", table.name)));
            } else if latest.table_by_id(table.id).is_some_and(|now| now.columns.len() > table.columns.len()) {
                // The transaction's definition cannot read the others' rows.
                return Err(concurrent_update().with_detail(format!("Table \"{}\" has gained a column.", table.name)));
            }
            let (new, versions) = (NewRows::new(table, written, first)?, (self.checked, latest.version()));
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
        self.checked = latest.version();
        Ok(())
    }
}
