//! One transaction of ours, which takes any number of the source's. Dropping it undoes them.

mod changes;
mod copy;

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use catalog::{Change, Snapshot, subscription::SubscriptionChange};
use coordinator::{Coordinator, Outcome, Run, Scope, Transaction};
use futures::TryStreamExt;
use model::{Error, FullName, Result, SqlState, TableId, interrupt, role::Actor};
use sql::{Parameters, Parsed, Statement, rights::Identity};
use system::{Authority, Caller, Record, System};
use timeouts::Deadline;
use tokio::{sync::Semaphore, time::Instant};

use crate::source::LargeRows;

/// As `shardline.queries` shows it.
const USER: &str = "(subscription)";

/// After it has lost a race, the other writers of its tables wait for so many of its commits.
const HELD_COMMITS: u32 = 20;

/// A writer waits for twice as long as the lost try took and this much more, but no longer than the second.
const HOLD_TIMES: [Duration; 2] = [Duration::from_secs(1), Duration::from_secs(600)];

#[derive(Clone)]
pub struct Node {
    pub coordinator: Arc<Coordinator>,
    pub system: Arc<System>,
    /// A turn for each first copy that may run at once.
    pub copies: Arc<Semaphore>,
    pub large_rows: LargeRows,
}

pub struct Target {
    node: Node,
    transaction: Transaction,
    /// When it began to write, and the tables whose rows it has changed since.
    began: Option<Instant>,
    written: BTreeSet<TableId>,
    contest: Contest,
}

/// Tables for whose rows it races with other writers. A large transaction would lose every race against small ones.
#[derive(Default)]
struct Contest {
    tables: BTreeSet<TableId>,
    longest_hold: Duration,
    commits_left: u32,
}

/// A statement that has been bound, and is listed as running.
struct Begun {
    statement: Statement,
    run: Run,
    record: Record,
}

impl Target {
    pub fn new(node: Node) -> Self {
        Self {
            node,
            transaction: Transaction::default(),
            began: None,
            written: BTreeSet::new(),
            contest: Contest::default(),
        }
    }

    /// Undoes what it has written, because of that error.
    pub fn restart(&mut self, error: Option<&Error>) {
        let (began, written, contest) = (self.began.take(), std::mem::take(&mut self.written), &mut self.contest);
        self.transaction = Transaction::default();
        if let Some(began) = began.filter(|_| error.is_some_and(|it| it.state == SqlState::SERIALIZATION_FAILURE)) {
            contest.tables.extend(written);
            contest.longest_hold = HOLD_TIMES[1].min(2 * began.elapsed().max(contest.longest_hold) + HOLD_TIMES[0]);
            contest.commits_left = HELD_COMMITS;
        }
    }

    /// It comes before the snapshot is taken.
    async fn start_writing(&mut self) -> Result<()> {
        if self.began.is_some() {
            return Ok(());
        }
        self.began = Some(Instant::now());
        let (scope, tables) = (self.scope(), Vec::from_iter(self.contest.tables.iter().copied()));
        if tables.is_empty() {
            return Ok(());
        }
        scope.guard(self.transaction.hold_writers(&scope.node, &tables, self.contest.longest_hold)).await
    }

    /// The source has emptied all tables that reference them, as far as it wanted to.
    pub async fn truncate(&mut self, tables: &[FullName]) -> Result<()> {
        let names = Vec::from_iter(tables.iter().map(sql::quote_full_name)).join(", ");
        let truncate = async {
            self.start_writing().await?;
            let snapshot = self.snapshot().await?;
            self.written.extend(interrupt::caught(|| {
                Vec::from_iter(tables.iter().filter_map(|it| Some(snapshot.table(it)?.id)))
            })?);
            self.execute(&format!("TRUNCATE {names} NOT ENFORCED")).await.map(drop)
        };
        Deadline::default().within(truncate).await
    }

    /// Whether the table has rows after what this transaction has written. It may write more afterwards.
    pub async fn keeps_rows(&mut self, table: &FullName) -> Result<bool> {
        Deadline::default().within(self.start_writing()).await?;
        self.has_rows(table).await
    }

    async fn has_rows(&mut self, table: &FullName) -> Result<bool> {
        let query = format!("SELECT 1 FROM {} LIMIT 1", sql::quote_full_name(table));
        let Outcome::Rows { batches, .. } = Deadline::default().within(self.execute(&query)).await? else {
            return Err(Error::internal("a query has no answer"));
        };
        Ok(batches.try_collect::<Vec<_>>().await?.iter().any(|batch| batch.num_rows() > 0))
    }

    /// For a table that is to be copied again. Its rows are not ours to delete, since users may have written some.
    pub async fn check_empty(&mut self, table: &FullName) -> Result<()> {
        if !self.has_rows(table).await? {
            return Ok(());
        }
        let message = format!("table \"{table}\" must be copied again, and still has rows here");
        Err(Error::new(SqlState::NOT_IN_PREREQUISITE_STATE, message)
            .with_hint("Empty it, and the subscription goes on by itself."))
    }

    async fn execute(&mut self, text: &str) -> Result<Outcome> {
        let Begun { statement, mut run, mut record } = self.begin(&parse(text)?, false).await?;
        let scope = run.scope.clone();
        let outcome = scope.guard(Box::pin(coordinator::execute(&mut run, &mut self.transaction, statement))).await;
        record.end(outcome.as_ref().err());
        outcome
    }

    /// After an error it may have committed all the same. The catalog's position then says so.
    pub async fn commit(&mut self, advance: SubscriptionChange) -> Result<()> {
        let scope = self.scope();
        let commit = async {
            self.snapshot().await?;
            self.transaction.change(Change::Subscription(Box::new(advance)));
            Box::pin(std::mem::take(&mut self.transaction).commit(&scope)).await
        };
        Deadline::default().within(commit).await?;
        self.restart(None);
        match self.contest.commits_left.checked_sub(1) {
            Some(left) => self.contest.commits_left = left,
            None => self.contest = Contest::default(),
        }
        Ok(())
    }

    /// What its next statement will see.
    pub async fn snapshot(&mut self) -> Result<Arc<Snapshot>> {
        let scope = self.scope();
        Ok(scope.guard(self.transaction.view(&scope.node, USER, true)).await?.0.snapshot)
    }

    /// Only an admin can have made the subscription, so no right is checked.
    async fn begin(&mut self, parsed: &Parsed, is_hidden: bool) -> Result<Begun> {
        self.transaction.start(false, false);
        let mut caller = Caller::of_upkeep(self.scope(), is_hidden);
        let now = self.transaction.now();
        (caller.environment.now, caller.environment.statement_start) = (now, now);
        let (scope, system) = (&caller.scope, &self.node.system);
        let mut record = system.history.begin(&caller, parsed.text());
        let bind = async {
            let (view, mut ticket) = self.transaction.view(&scope.node, USER, true).await?;
            let actor = Actor::trusted(USER, view.snapshot.roles().clone());
            let identity = Identity { session: actor.role.clone(), actor, is_restoring: false };
            let authority = Authority { identity, pinned: None, latest: view.snapshot.clone() };
            let locate = |_: &[String]| Err(Error::internal("a subscription reads no files"));
            let (bound, _) =
                system::bind(system, &caller, (&authority, &locate), &view, parsed, Parameters::NONE, &mut ticket)
                    .await?;
            self.transaction.note_partition_uses(bound.partition_uses);
            Ok((bound.statement, view, ticket))
        };
        let (statement, view, ticket) =
            scope.guard(Box::pin(bind)).await.inspect_err(|error| record.end(Some(error)))?;
        Ok(Begun { statement, run: Run::new(scope.clone(), view, ticket, record.id()), record })
    }

    fn scope(&self) -> Scope {
        let mut scope = Scope::of_upkeep(self.node.coordinator.clone(), USER, Instant::now());
        (scope.deadline, scope.settings.reuse) = (None, false);
        scope
    }
}

fn parse(text: &str) -> Result<Parsed> {
    sql::parse(text)?.pop().ok_or_else(|| Error::internal("a statement is empty"))
}
