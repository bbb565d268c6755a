//! Copies a table's rows for an ALTER TABLE, while others go on writing to it (journal 2642).
//!
//! The rows of the snapshot are copied with their ids. Then the changes since are applied in rounds, each shorter than
//! the one before, and the writers wait only for the last. A small table is simply copied while they wait.

use std::{cell::RefCell, collections::HashMap, sync::Arc, time::Duration};

use catalog::Change;
use model::{
    ClusterVersion, Column, Expr, Function, Result, Table, Type, Version,
    logical::{Logical, Query, Source},
    plan::{ChangedRows, Changes},
};
use shards::Written;
use sql::Step;
use tokio::time::Instant;

use crate::{Run, Transaction, writes};

/// A table of up to this size is copied in about the time that a round takes.
const SMALL_ROWS: u64 = 50_000;
const SMALL_BYTES: u64 = 4 << 20;

/// The writers are held once a round has been this short, or after so many rounds.
const SHORT_ROUND: Duration = Duration::from_millis(500);
const MOST_ROUNDS: usize = 8;

/// If the coordinator dies, or its client does not commit, a writer waits for this long.
const LONGEST_HOLD: Duration = Duration::from_secs(2);

/// The statement that turns the rows of `old` into those of `new`.
pub struct Copy<'a> {
    pub old: &'a Arc<Table>,
    pub new: &'a Arc<Table>,
    pub steps: Vec<Step>,
    pub query: Query,
}

pub struct Copied {
    pub written: Written,
    /// The version whose rows it has.
    pub read: Version,
    /// The positions of the columns in which rows that differed still do.
    pub unchanged: Vec<usize>,
}

impl Copy<'_> {
    pub async fn run(self, run: &mut Run, transaction: &mut Transaction) -> Result<Copied> {
        let (snapshot, id) = (run.view.snapshot.clone(), self.old.id);
        let (began, unchanged) = (snapshot.version(), self.unchanged_columns());
        // A later version has none of what the transaction has done to a table. And if it has read the table, it might
        // go on to discard later rows in the belief that it has seen all.
        let can_be_read_later = |table: &Arc<Table>| {
            run.view.pin.snapshot().table_by_id(table.id).as_ref() == Some(table)
                && !snapshot.has_changed_segments(table.id)
                && !transaction.has_written_to(table.id)
                && !model::temporary::is_temporary(&table.schema)
        };
        let may_follow = snapshot.cluster_version() >= ClusterVersion::V6
            && self.tables().iter().all(can_be_read_later)
            && !transaction.has_read(id);
        let is_small = snapshot.rows(id) <= SMALL_ROWS && snapshot.bytes(id) <= SMALL_BYTES;
        let with_ids = if is_small { None } else { self.with_ids() };
        let (written, read) = if !may_follow || !is_small && with_ids.is_none() {
            (self.plainly(run, transaction, began).await?, began)
        } else if let Some(written) = self.while_quiet(run, transaction, is_small).await? {
            (written, began)
        } else if let Some(with_ids) = with_ids {
            self.follow(run, transaction, &with_ids).await?
        } else {
            self.hold_writers(run, transaction).await?;
            let read = self.written_since(run, began).await?.unwrap_or(began);
            (self.plainly(run, transaction, read).await?, read)
        };
        transaction.ahead.extend((read > began).then_some(self.new.id));
        Ok(Copied { written, read, unchanged })
    }

    /// A plain copy, unless somebody writes to the table. Its rows have no ids to store, and are written on more cores.
    ///
    /// A client may take long to commit, so its transaction holds up writers only once they have shown themselves.
    async fn while_quiet(
        &self,
        run: &mut Run,
        transaction: &mut Transaction,
        is_small: bool,
    ) -> Result<Option<Written>> {
        let (began, commits_next) = (run.view.snapshot.version(), !transaction.is_interactive);
        let is_worth_a_try = if is_small { !commits_next } else { run.view.snapshot.unflushed(self.old.id).is_none() };
        if !is_worth_a_try || self.written_since(run, began).await?.is_some() {
            return Ok(None);
        }
        let written = self.plainly(run, transaction, began).await?;
        if commits_next && self.written_since(run, began).await?.is_none() {
            self.hold_writers(run, transaction).await?;
        }
        Ok(self.written_since(run, began).await?.is_none().then_some(written))
    }

    async fn plainly(&self, run: &mut Run, transaction: &mut Transaction, read: Version) -> Result<Written> {
        let (mut steps, mut query) = (self.steps.clone(), self.query.clone());
        if read > run.view.snapshot.version() {
            let all = Changes { after: read, through: read, rows: ChangedRows::Earlier, most_rows: None };
            steps.iter_mut().map(|step| &mut step.query).chain([&mut query]).for_each(|it| redirect(it, all));
        }
        Ok(writes::write(run, transaction, self.new, steps, query).await?.0)
    }

    async fn follow(&self, run: &mut Run, transaction: &Transaction, with_ids: &Query) -> Result<(Written, Version)> {
        let mut read = run.view.snapshot.version();
        let mut written = run.write(with_ids.clone(), self.new.clone(), None).await?;
        let (mut rounds, mut took) = (0, Duration::MAX);
        loop {
            let (is_last, began) = (took <= SHORT_ROUND || rounds == MOST_ROUNDS, Instant::now());
            if is_last {
                self.hold_writers(run, transaction).await?;
            }
            if let Some(through) = self.written_since(run, read).await? {
                for rows in [ChangedRows::Deleted, ChangedRows::Added] {
                    let mut query = with_ids.clone();
                    redirect(&mut query, Changes { after: read, through, rows, most_rows: None });
                    if rows == ChangedRows::Deleted {
                        let is_added = query.names.column("is added", Type::Boolean);
                        query.root = Logical::Map { input: Box::new(query.root), exprs: vec![(is_added, Expr::FALSE)] };
                        query.output.push(is_added);
                    }
                    written.merge(run.write(query, self.new.clone(), None).await?);
                }
                read = through;
            }
            if is_last {
                return Ok((written, read));
            }
            (rounds, took) = (rounds + 1, began.elapsed());
        }
    }

    async fn hold_writers(&self, run: &Run, transaction: &Transaction) -> Result<()> {
        let hold = Change::HoldWriters { table: self.old.id, millis: LONGEST_HOLD.as_millis() as u32 };
        let node = &run.scope.node;
        let intent = transaction.intent().ok_or_else(|| model::Error::internal("a rewrite has no intent"))?;
        Box::pin(node.unless_unfit(crate::keys::ask_others_to_wait(node, intent, hold))).await
    }

    /// The latest version, if rows have been added or deleted since `read`. None also if a table that the copy reads has been
    /// altered, truncated or dropped. The commit then fails if the copy lacks any row.
    async fn written_since(&self, run: &Run, read: Version) -> Result<Option<Version>> {
        let node = &run.scope.node;
        let pin = Box::pin(node.unless_unfit(node.catalog.pin())).await?;
        let latest = pin.snapshot();
        let is_as_read = |table: &Arc<Table>| {
            latest.table_by_id(table.id).as_ref() == Some(table) && latest.size(table.id).truncated <= read
        };
        Ok((self.tables().iter().all(is_as_read) && latest.size(self.old.id).written > read).then(|| latest.version()))
    }

    /// `old`, and those in which a function looks values up.
    fn tables(&self) -> Vec<Arc<Table>> {
        let tables = RefCell::new(vec![self.old.clone()]);
        for query in self.steps.iter().map(|step| &step.query).chain([&self.query]) {
            writes::each_leaf(&mut query.clone(), &|leaf| {
                if let Logical::Scan { source: Source::Table(table), .. } = leaf {
                    tables.borrow_mut().push(table.clone());
                }
            });
        }
        tables.into_inner()
    }

    /// The query with each row's id after its columns. None unless it gives a row the same key every time, since a
    /// deletion must go to the shard that has the row.
    fn with_ids(&self) -> Option<Query> {
        let mut query = Some(self.query.clone()).filter(|it| self.steps.is_empty() && it.shared.is_empty())?;
        let id = ["row write", "row number"].map(|name| query.names.column(name, Type::BigInt));
        let mut plan = &mut query.root;
        while let Logical::Map { input, .. } = plan {
            plan = input;
        }
        let Logical::Scan { columns, .. } = plan else { return None };
        columns.extend((self.old.columns.len()..).zip(id));
        if let Some(at) = self.new.random_key() {
            let drawn = expression::key_range(id.map(Expr::from), i32::MAX.into());
            let key = query.names.column("random key", Type::Integer);
            let exprs = vec![(key, Expr::call(Function::Cast, [drawn], Type::Integer))];
            query.root = Logical::Map { input: Box::new(query.root), exprs };
            query.output[at] = key;
        }
        query.output.extend(id);
        let computed = computed_in(&query.root);
        let mut unvisited = Vec::from_iter(self.new.key().iter().map(|&at| query.output[at]));
        while let Some(column) = unvisited.pop() {
            if let Some(expr) = computed.get(&column) {
                unvisited.extend(Some(expr.columns()).filter(|_| !expression::is_volatile(expr))?);
            }
        }
        Some(query)
    }

    fn unchanged_columns(&self) -> Vec<usize> {
        let (computed, mut plan) = (computed_in(&self.query.root), &self.query.root);
        while let Logical::Map { input, .. } = plan {
            plan = input;
        }
        let Logical::Scan { columns: scanned, .. } = plan else { return Vec::new() };
        let is_unchanged = |&at: &usize| {
            let mut column = Some(self.query.output[at]);
            while let Some(expr) = column.and_then(|column| computed.get(&column)) {
                column = expr.hashes_as();
            }
            column.is_some_and(|column| scanned.contains(&(at, column)))
        };
        (0..self.new.columns.len()).filter(is_unchanged).collect()
    }
}

/// Has each scan read these changes of its own table.
fn redirect(query: &mut Query, changes: Changes) {
    writes::each_leaf(query, &|leaf| {
        if let Logical::Scan { source, .. } = leaf
            && let Source::Table(table) = source
        {
            *source = Source::Changes(table.clone(), changes);
        }
    });
}

/// What the `Map`s at the top of the plan compute.
fn computed_in(mut plan: &Logical) -> HashMap<Column, &Expr> {
    let mut computed = HashMap::new();
    while let Logical::Map { input, exprs } = plan {
        computed.extend(exprs.iter().map(|(column, expr)| (*column, expr)));
        plan = input;
    }
    computed
}
