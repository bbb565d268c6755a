//! An admin's statements on derived tables. Each is a part of the admin's transaction.

use std::sync::Arc;

use catalog::{Change, DerivedChange};
use coordinator::{Derivation, Outcome, Run, Transaction, tables_read};
use model::{
    Distribution, Error, Result, SqlState,
    derived::{Definition, Layout},
};
use sql::{DerivedCommand, NewDerived};

use crate::{
    jobs::{Job, Limit},
    ledger::{self, consolidates_over},
};

/// Every statement lists all derived tables, and every node keeps their definitions.
const MOST_TABLES: usize = 2 * ledger::MOST_TABLES;
const MOST_DEFINITION_BYTES: usize = 16 << 10;

pub async fn perform(run: &mut Run, transaction: &mut Transaction, command: DerivedCommand) -> Result<Outcome> {
    let snapshot = run.view.snapshot.clone();
    let named = |name: &str| {
        let missing = || Error::new(SqlState::UNDEFINED_TABLE, format!("derived table \"{name}\" does not exist"));
        snapshot.derived_named(name).ok_or_else(missing)
    };
    let (tag, job) = match command {
        DerivedCommand::Create(new) => {
            if snapshot.derived_tables().len() >= MOST_TABLES {
                let message = format!("a cluster can have at most {MOST_TABLES} derived tables");
                return Err(Error::new(SqlState::PROGRAM_LIMIT_EXCEEDED, message));
            }
            let derivation = Derivation { definition: Arc::new(define(run, &new).await?), reason: None };
            let limit = Limit { rows: u64::MAX, bytes: u64::MAX };
            ("CREATE DERIVED TABLE", Some(Job::Build { name: new.name, derivation, limit }))
        }
        DerivedCommand::Refresh(name) => {
            let table = named(&name)?;
            ("REFRESH DERIVED TABLE", Some(Job::Refresh { table, most_rows: consolidates_over(snapshot.rows(table)) }))
        }
        DerivedCommand::Drop { name, if_exists: true } => ("DROP DERIVED TABLE", named(&name).ok().map(Job::Drop)),
        DerivedCommand::Drop { name, .. } => ("DROP DERIVED TABLE", Some(Job::Drop(named(&name)?))),
        DerivedCommand::Pause(pauses) => {
            transaction.change(Change::Derived(Box::new(DerivedChange::Pause(pauses))));
            (if pauses { "PAUSE DERIVED TABLES" } else { "RESUME DERIVED TABLES" }, None)
        }
    };
    if let Some(job) = job {
        job.run(run, transaction).await?;
    }
    Ok(Outcome::done(tag))
}

async fn define(run: &mut Run, NewDerived { query, distribution, order, .. }: &NewDerived) -> Result<Definition> {
    let (shards, snapshot, tables) = (&run.scope.node.shards, &run.view.snapshot, tables_read(query));
    shards.fetch_statistics(snapshot, tables.clone()).await;
    let mut definition =
        run.scope.watched(|| planner::derived::define(query, &run.scope.node.context(snapshot, &tables)?))?;
    let mut named = order.clone();
    match distribution {
        Some(Distribution::Hashed(key)) => {
            named.extend(key);
            definition.layout = Layout::Hashed(key.clone());
        }
        Some(Distribution::Replicated) => definition.layout = Layout::Replicated,
        None => {}
    }
    if !order.is_empty() {
        definition.order.clone_from(order);
    }
    if named.iter().any(|&position| position >= definition.keys.len()) {
        let message = "a derived table can be distributed and clustered only by the columns before its aggregates";
        return Err(Error::new(SqlState::INVALID_TABLE_DEFINITION, message));
    }
    if model::encoded_len(&definition) > MOST_DEFINITION_BYTES {
        return Err(Error::new(SqlState::STATEMENT_TOO_COMPLEX, "the query is too long for a derived table"));
    }
    Ok(definition)
}
