//! One transaction of ours, which takes any number of the source's. Dropping it undoes them.

mod changes;
mod copy;

use std::sync::Arc;

use catalog::{Change, Snapshot, subscription::SubscriptionChange};
use coordinator::{Coordinator, Run, Scope, Transaction};
use model::{Error, FullName, Result, role::Actor};
use sql::{Parameters, Parsed, Statement, rights::Identity};
use system::{Authority, Caller, Record, System};
use timeouts::Deadline;
use tokio::time::Instant;

/// As `shardline.queries` shows it.
const USER: &str = "(subscription)";

#[derive(Clone)]
pub struct Node {
    pub coordinator: Arc<Coordinator>,
    pub system: Arc<System>,
}

pub struct Target {
    node: Node,
    transaction: Transaction,
}

/// A statement that has been bound, and is listed as running.
struct Begun {
    statement: Statement,
    run: Run,
    record: Record,
}

impl Target {
    pub fn new(node: Node) -> Self {
        Self { node, transaction: Transaction::default() }
    }

    /// The source has emptied all tables that reference them, as far as it wanted to.
    pub async fn truncate(&mut self, tables: &[FullName]) -> Result<()> {
        let names = Vec::from_iter(tables.iter().map(sql::quote_full_name)).join(", ");
        let parsed = parse(&format!("TRUNCATE {names} NOT ENFORCED"))?;
        let truncate = async {
            let Begun { statement, mut run, mut record } = self.begin(&parsed, false).await?;
            let scope = run.scope.clone();
            let outcome = scope.guard(Box::pin(coordinator::execute(&mut run, &mut self.transaction, statement))).await;
            record.end(outcome.as_ref().err());
            outcome.map(drop)
        };
        Deadline::default().within(truncate).await
    }

    /// After an error it may have committed all the same. The catalog's position then says so.
    pub async fn commit(&mut self, advance: SubscriptionChange) -> Result<()> {
        let scope = self.scope();
        let commit = async {
            self.snapshot().await?;
            self.transaction.change(Change::Subscription(Box::new(advance)));
            Box::pin(std::mem::take(&mut self.transaction).commit(&scope)).await
        };
        Deadline::default().within(commit).await
    }

    /// What its next statement will see.
    async fn snapshot(&mut self) -> Result<Arc<Snapshot>> {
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
