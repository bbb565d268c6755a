//! A batch of INSERTs of one row each, as one INSERT of many rows (journal 2922).
//!
//! That is the same, with two exceptions. Each statement needs its own count, and DO UPDATE may meet a row only once.

use itertools::Itertools;
use model::{Column, Error, Result, SortKey, logical::Logical};

use super::{WriteBinder, insert::Proposed, refuse};
use crate::{
    Apart, Rounds, Step,
    bind::query::Returned,
    parse::{Cell, Insert, Source},
};

impl<'a> WriteBinder<'_, 'a> {
    /// Those that the statement lists, or else those of its batch.
    pub fn rows_of<'r>(&self, source: &'r Source) -> Vec<&'r [Cell]>
    where
        'a: 'r,
    {
        match (self.queries.batch(), source) {
            (_, Source::Query(_)) => Vec::new(),
            ([], Source::Rows(rows)) => rows.iter().map(Vec::as_slice).collect(),
            (batch, _) => batch.iter().filter_map(|(parsed, _)| Some(parsed.single_row_insert()?.1)).collect(),
        }
    }

    /// For a batch with ON CONFLICT, it ends the steps that propose the rows. So all draw from sequences in their order.
    pub fn begin_rounds(&mut self, rows: &mut Proposed, insert: &Insert) -> Result<Option<Rounds>> {
        if self.queries.batch().is_empty() {
            return Ok(None);
        }
        refuse(&[(!rows.are_few, "a batch of rows that are not listed")])?;
        if insert.on_conflict.is_none() {
            return Ok(None);
        }
        self.queries.end_step(&mut rows.plan, [&rows.row[..], &[position(&rows.order)?]].concat(), &rows.order)?;
        Ok(Some(Rounds { proposing_steps: self.queries.steps.len(), apart: Apart::None }))
    }

    /// Brings the changes of a statement that lists its rows to the coordinator. Only a batch returns anything.
    pub fn end_listed_step(
        &mut self,
        plan: &mut Logical,
        mut written: Vec<Column>,
        order: &[SortKey],
    ) -> Result<Returned> {
        let position = if self.queries.batch().is_empty() { None } else { Some(position(order)?) };
        written.extend(position);
        let output = &self.queries.end_step(plan, written, &[])?.query.output;
        Ok(Vec::from_iter(position.map(|column| (("position".into(), column.ty), output.len() - 1))))
    }
}

impl Rounds {
    /// Statements with different values of the `arbiter` change different rows, so their order does not matter. There is none
    /// if the update can change a key: one statement may then free a value that an earlier one must fail to take.
    pub(super) fn keep_updates_apart(&mut self, steps: &[Step], arbiter: Option<Vec<Column>>) -> Result<()> {
        let (proposing, repeated) = steps.split_at(self.proposing_steps);
        refuse(&[(
            repeated.iter().any(|step| !step.draws.is_empty()),
            "a batch of updates that draw from a sequence",
        )])?;
        let proposed = proposing.iter().last().map_or(&[][..], |step| &step.query.output);
        let places = |key: Vec<Column>| proposed.iter().positions(|column| key.contains(column)).collect();
        self.apart = arbiter.map(places).map_or(Apart::All, Apart::ByKey);
        Ok(())
    }
}

/// The column that has each row's position in the batch.
fn position(order: &[SortKey]) -> Result<Column> {
    order.first().map(|key| key.column).ok_or_else(|| Error::internal("the rows of a batch have no order"))
}
