//! An admin's statements on derived tables. Each is a part of the admin's transaction.

use catalog::{Change, DerivedChange};
use coordinator::{Outcome, Run, Transaction};
use model::{Error, Result, SqlState};
use sql::DerivedCommand;

use crate::{
    jobs::{Job, Work},
    ledger::{self, consolidates_over},
};

/// Every statement lists all derived tables.
const MOST_TABLES: usize = 2 * ledger::MOST_TABLES;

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
            Work::new(run, transaction)?.create(*new).await?;
            ("CREATE DERIVED TABLE", None)
        }
        DerivedCommand::Rebuild(name) => ("REBUILD DERIVED TABLE", Some(Job::Rebuild(named(&name)?))),
        DerivedCommand::Refresh(name) => {
            let table = named(&name)?;
            let most_rows = consolidates_over(snapshot.rows(table));
            ("REFRESH DERIVED TABLE", Some(Job::Refresh { table, most_rows, is_whole: false }))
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
