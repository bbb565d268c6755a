//! COPY into a table, from a client or from files.

use std::sync::Arc;

use expression::Coercion;
use itertools::Itertools;
use model::{
    Column, Error, Result, SqlState, Table, TableColumn,
    acl::Privileges,
    files::{FileOptions, FileRequest, OtherColumns},
    logical::{Logical, Source},
};

use super::{
    WriteBinder, fail,
    insert::{Given, Values},
};
use crate::{
    CopyOptions, Statement,
    bind::{query::shape, resolve::with_labels},
};

impl WriteBinder<'_, '_> {
    pub fn copy_from_files(
        &mut self,
        table: Arc<Table>,
        listed: Option<&[String]>,
        paths: &[String],
        options: &FileOptions,
    ) -> Result<Statement> {
        let (targets, properties) = (self.written_columns(&table, listed)?, &table.properties);
        self.queries.note_written(&table, Privileges::INSERT, &targets);
        let columns = targets.iter().map(|&at| with_labels(&table.columns[at])).collect();
        let defaulted = targets
            .iter()
            .positions(|at| properties.defaults.contains_key(at) || properties.sequences.contains_key(at));
        let others =
            if listed.is_some() { OtherColumns::Ignored } else { OtherColumns::NotInTable(table.name.clone()) };
        let is_parquet = options.iter().any(|(name, value)| name == "format" && value == "parquet");
        let (shape, options) =
            (Some(shape(columns, defaulted.collect(), others)), self.queries.with_time_zone(options));
        let found = self.schema.files(&FileRequest { paths: paths.into(), options, shape })?;
        let found = found.ok_or_else(|| Error::unsupported("COPY from files here"))?;

        let read = targets.iter().enumerate().filter(|(position, _)| !found.set.left_out.contains(position));
        let (positions, read): (Vec<_>, Vec<_>) = read.unzip();
        let (columns, values) = self.columns_from_outside(&table, &read)?;
        let columns = positions.into_iter().zip(columns).collect();
        let plan = Logical::Scan { alias: found.name.clone(), source: Source::Files(found), columns };
        let given = Given { plan, values, order: Vec::new() };
        let (steps, query) = self.numbered_rows(&self.as_copied(&table, is_parquet), given)?;
        let insert = crate::Write {
            tag: "INSERT",
            table,
            steps,
            query,
            keys: crate::KeyUse::Adds,
            returning: Vec::new(),
            rounds: None,
            if_several_rows: None,
        };
        Ok(Statement::Load(Box::new(Statement::Write(Box::new(insert)))))
    }

    pub fn copy(&mut self, table: Arc<Table>, listed: Option<&[String]>, options: CopyOptions) -> Result<Statement> {
        let targets = self.written_columns(&table, listed)?;
        self.queries.note_written(&table, Privileges::INSERT, &targets);
        let columns = targets.iter().map(|&at| with_labels(&table.columns[at])).collect_vec();
        let mut forced = options.force_null.iter().chain(&options.force_not_null);
        if let Some(name) = forced.find(|name| !columns.iter().any(|column| column.name == **name)) {
            return fail(SqlState::UNDEFINED_COLUMN, format!("column \"{name}\" is not among those of the COPY"));
        }
        let (mut input, mut values) = self.columns_from_outside(&table, &targets)?;
        self.add_drawing_defaults(&table, &mut values)?;
        let (drawn, draws): (Vec<_>, _) = std::mem::take(&mut self.queries.draws.pending).into_iter().unzip();
        input.extend(drawn);
        let copied = self.as_copied(&table, options.format.is_binary());
        let query = self.whole_rows(&copied, Logical::Input { columns: input }, values)?;
        Ok(Statement::Copy { columns, table, options, query, draws })
    }

    /// As `columns_for`, for the rows of a client or a file.
    pub fn columns_from_outside(&mut self, table: &Table, targets: &[usize]) -> Result<(Vec<Column>, Values)> {
        let column = |&at: &usize| {
            let TableColumn { name, ty, .. } = with_labels(&table.columns[at]);
            let column = self.queries.builder.names.column(name, ty);
            Ok((column, (at, self.queries.cast(column.into(), table.columns[at].ty, Coercion::Explicit)?)))
        };
        targets.iter().map(column).collect()
    }
}
