//! The second half of `pg_cancel_backend` and `pg_terminate_backend`: the query has given the process ids in their place.

use std::{collections::BTreeSet, sync::Arc};

use arrow::array::{AsArray, BooleanArray, RecordBatch};
use arrow::datatypes::Int32Type;
use coordinator::{Outcome, View};
use futures::TryStreamExt;
use memory::Spool;
use model::{Result, Type, form::flatten_batch, schema_of};
use sql::Signal;

use super::Request;

impl Request {
    /// Sends all signals before the client sees a row, and puts whether each session existed in the place of its id.
    pub(super) async fn send_signals(
        &self,
        calls: &[(usize, Signal)],
        view: &View,
        outcome: Outcome,
    ) -> Result<Outcome> {
        let Outcome::Rows { mut columns, mut batches } = outcome else { return Ok(outcome) };
        describe(calls, &mut columns);
        let (viewer, schema) = (self.caller.viewer(&self.identity(view)?), schema_of(columns.iter().map(|it| it.1)));
        let mut answer = Spool::new(&self.caller.scope.node.governor.account());
        while let Some(batch) = batches.try_next().await? {
            let mut arrays = flatten_batch(batch).columns().to_vec();
            for &(at, signal) in calls {
                let pids = arrays[at].as_primitive::<Int32Type>();
                let wanted = BTreeSet::from_iter(pids.iter().flatten());
                let found = self.engine.system.signal(view, wanted.clone(), signal, viewer).await?;
                if let Some((warn, pid)) = self.caller.warn.as_ref().zip(wanted.difference(&found).next()) {
                    warn(&format!("PID {pid} is not a session of this cluster"));
                }
                arrays[at] = Arc::new(BooleanArray::from_unary(pids, |pid| found.contains(&pid)));
            }
            answer.push(RecordBatch::try_new(schema.clone(), arrays)?)?;
        }
        Ok(Outcome::Rows { columns, batches: answer.finish().read() })
    }
}

pub(super) fn describe(calls: &[(usize, Signal)], columns: &mut [(String, Type)]) {
    calls.iter().for_each(|&(at, _)| columns[at].1 = Type::Boolean);
}
