//! INSERT and COPY, as queries that deliver whole rows of their table.

use std::{collections::BTreeMap, sync::Arc};

use expression::Coercion;
use itertools::{Itertools, izip};
use model::{
    Error, Expr, Generated, Result, SortKey, SqlState, Table, TableColumn, Type, Value,
    logical::{Logical, Query},
};

use super::{
    Binder,
    expr::{is_mismatch, number_for, quoted},
    fail,
    scope::Scope,
    values::{IN_VALUES, unequal_lengths},
};
use crate::{
    CopyOptions, Draw, Numbering, Parameters, Statement,
    lower::{bigint, tree},
    parse::{Cell, Overriding, Source},
};

/// Expressions for some of a table's columns, by their positions.
pub type Values = BTreeMap<usize, Expr>;

/// Rows for a table, as far as their statement gives them.
pub struct Given {
    pub plan: Logical,
    pub values: Values,
    /// For the columns that have a sequence and also a value: the condition under which a row draws all the same.
    pub draws_where: Values,
    /// The order in which the rows draw.
    pub order: Vec<SortKey>,
}

impl Binder<'_> {
    pub fn insert(
        &mut self,
        table: Arc<Table>,
        listed: Option<&[String]>,
        overriding: Overriding,
        source: &Source,
    ) -> Result<Statement> {
        let mut targets = targets(&table, listed)?;
        let mut given = match source {
            Source::Rows(rows) => {
                let Ok(width) = rows.iter().map(Vec::len).all_equal_value() else { return unequal_lengths() };
                fit(&mut targets, width, listed.is_some())?;
                self.listed_rows(&table, &targets, rows)?
            }
            Source::Query(query) => {
                let rows = self.query(query)?;
                fit(&mut targets, rows.outputs.len(), listed.is_some())?;
                let value = |((_, value), &at): (_, &usize)| Ok((at, self.assign(value, &table.columns[at])?));
                let values = izip!(rows.outputs, &targets).map(value).collect::<Result<_>>()?;
                Given { plan: rows.plan, values, draws_where: Values::new(), order: rows.order.breaking_ties_of(&[]) }
            }
        };
        for (index, at) in targets.iter().enumerate() {
            let is_all_default =
                || matches!(source, Source::Rows(rows) if rows.iter().all(|row| is_default(&row[index])));
            match (table.properties.sequences.get(at).map(|sequence| sequence.generated), overriding) {
                (Some(Generated::Always | Generated::ByDefault), Overriding::UserValue) => {
                    drop(given.values.remove(at))
                }
                (Some(Generated::Always), Overriding::Nothing) if !is_all_default() => {
                    let error = generated_always("cannot insert a non-DEFAULT value into", &table.columns[*at].name);
                    return Err(error.with_hint("Use OVERRIDING SYSTEM VALUE to override."));
                }
                _ => {}
            }
        }
        let (query, numbering) = self.numbered_rows(&table, given)?;
        Ok(Statement::Insert { table, query, numbering })
    }

    fn listed_rows(&mut self, table: &Table, targets: &[usize], rows: &[Vec<Cell>]) -> Result<Given> {
        let draws = |&(index, at): &(usize, &usize)| {
            table.properties.sequences.contains_key(at) && rows.iter().any(|row| is_default(&row[index]))
        };
        let drawing = targets.iter().enumerate().filter(draws).collect_vec();
        let (columns, values) = self.columns_for(table, targets);
        let flags = drawing.iter().map(|_| self.builder.names.column("draws", Type::Boolean)).collect_vec();
        let is_ordered = rows.len() > 1 && !table.properties.sequences.is_empty();
        let number = is_ordered.then(|| self.builder.names.column("row number", Type::BigInt));
        let bind_row = |binder: &mut Self, (at, row): (u64, &Vec<Cell>)| {
            let flag = |&(index, _): &(usize, _)| Expr::Literal(Value::Boolean(is_default(&row[index])), Type::Boolean);
            let more = drawing.iter().map(flag).chain(number.map(|_| bigint(at)));
            izip!(row, targets).map(|(cell, &target)| binder.cell(cell, table, target)).chain(more.map(Ok)).collect()
        };
        let all = [&columns[..], &flags, number.as_slice()].concat();
        let plan =
            self.within(Scope::default(), IN_VALUES, |binder| binder.list_rows(all, (0..).zip(rows), bind_row))?;
        let order = Vec::from_iter(number.map(|column| SortKey { column, descending: false, nulls_first: false }));
        let draws_where = izip!(&drawing, flags).map(|(&(_, &at), flag)| (at, flag.into())).collect();
        Ok(Given { plan, values, draws_where, order })
    }

    pub fn copy(&mut self, table: Arc<Table>, listed: Option<&[String]>, options: CopyOptions) -> Result<Statement> {
        let targets = targets(&table, listed)?;
        let columns = targets.iter().map(|&at| table.columns[at].clone()).collect_vec();
        let mut forced = options.force_null.iter().chain(&options.force_not_null);
        if let Some(name) = forced.find(|name| !columns.iter().any(|column| column.name == **name)) {
            return fail(SqlState::UNDEFINED_COLUMN, format!("column \"{name}\" is not among those of the COPY"));
        }
        let left_out = table.properties.sequences.keys().filter(|at| !targets.contains(at));
        let draws = left_out.map(|&position| Draw { position, only_where: None }).collect_vec();
        let query = self.input_rows(&self.as_copied(&table), &targets, &draws)?;
        Ok(Statement::Copy { columns, table, options, query, draws })
    }

    /// The table with the constraints that a COPY tests.
    pub fn as_copied(&self, table: &Arc<Table>) -> Arc<Table> {
        let mut table = table.clone();
        // These rows met the constraints once. One that reads the clock or the time zone might refuse them now.
        if self.schema.is_being_restored() {
            Arc::make_mut(&mut table).properties.checks.clear();
        }
        table
    }

    /// Whole rows from an input that has the columns at `targets`, the conditions of `draws`, and then what those gave.
    fn input_rows(&mut self, table: &Table, targets: &[usize], draws: &[Draw]) -> Result<Query> {
        let (mut columns, mut values) = self.columns_for(table, targets);
        let conditions = draws.iter().filter_map(|draw| draw.only_where);
        columns.extend(conditions.map(|_| self.builder.names.column("draws", Type::Boolean)));
        for &Draw { position, .. } in draws {
            let drawn = self.builder.names.column("nextval()", Type::BigInt);
            columns.push(drawn);
            let drawn = self.assign(drawn.into(), &table.columns[position])?;
            let value = values.remove(&position).into_iter().fold(drawn, tree::or_else);
            values.insert(position, value);
        }
        self.whole_rows(table, Logical::Input { columns }, values)
    }

    fn columns_for(&mut self, table: &Table, targets: &[usize]) -> (Vec<model::Column>, Values) {
        let column = |&at: &usize| {
            let column = self.builder.names.column(&table.columns[at].name, table.columns[at].ty);
            (column, (at, column.into()))
        };
        targets.iter().map(column).unzip()
    }

    pub fn cell(&mut self, cell: &Cell, table: &Table, position: usize) -> Result<Expr> {
        let target = &table.columns[position];
        let value = match cell {
            Cell::Default => return self.default_of(table, position),
            Cell::Null => return Ok(tree::null(target.ty)),
            Cell::Number(digits) => number_for(digits, target.ty)?,
            Cell::Text(text) => quoted(text),
            Cell::Expr(expr) => self.expr_for(expr, target.ty)?,
        };
        self.assign(value, target)
    }

    pub fn assign(&mut self, value: Expr, TableColumn { name, ty, .. }: &TableColumn) -> Result<Expr> {
        let found: Type = value.ty();
        self.cast(value, *ty, Coercion::Assignment).map_err(|error| match is_mismatch(&error) {
            true => {
                let message = format!("column \"{name}\" is of type {ty} but expression is of type {found}");
                Error::new(SqlState::DATATYPE_MISMATCH, message)
                    .with_hint("You will need to rewrite or cast the expression.")
            }
            false => error,
        })
    }

    /// As `whole_rows`, for rows that may have to draw from the table's sequences.
    pub fn numbered_rows(&mut self, table: &Table, given: Given) -> Result<(Query, Option<Numbering>)> {
        let Given { mut plan, values, mut draws_where, order } = given;
        let left_out = table.properties.sequences.keys().filter(|at| !values.contains_key(at));
        draws_where.extend(left_out.map(|&at| (at, Expr::TRUE)));
        if draws_where.is_empty() {
            return Ok((self.whole_rows(table, plan, values)?, None));
        }
        let targets = values.keys().copied().collect_vec();
        let draws = izip!(draws_where.keys(), targets.len()..);
        let draws = draws.map(|(&position, flag)| Draw { position, only_where: Some(flag) }).collect_vec();
        let output = self.compute(&mut plan, values.into_values().chain(draws_where.into_values()).collect())?;
        let source = Box::new(self.builder.finish(plan, output, order)?);
        let query =
            Binder::new(self.schema, &self.environment, Parameters::NONE).input_rows(table, &targets, &draws)?;
        Ok((query, Some(Numbering { source, draws })))
    }

    /// Fills in the defaults of the columns that `values` lacks, and tests the constraints.
    pub fn whole_rows(&mut self, table: &Table, mut plan: Logical, mut values: Values) -> Result<Query> {
        let value = |at| values.remove(&at).map_or_else(|| self.default_of(table, at), Ok);
        let values = (0..table.columns.len()).map(value).collect::<Result<_>>()?;
        let mut output = self.compute(&mut plan, values)?;
        if !table.properties.checks.is_empty() {
            // One column carries the test. In the key, it would hide from the planner that rows are on their shards already.
            let carrier = (0..output.len()).find(|at| !table.key().contains(at)).unwrap_or(0);
            let checked = self.checked(output[carrier].into(), table, &output)?;
            output[carrier] = self.compute(&mut plan, vec![checked])?[0];
        }
        self.builder.finish(plan, output, Vec::new())
    }
}

/// The positions of the listed columns, or else of all.
pub fn targets(table: &Table, listed: Option<&[String]>) -> Result<Vec<usize>> {
    let Some(listed) = listed else { return Ok(table.visible().map(|(at, _)| at).collect()) };
    super::statements::check_unique(listed.iter())?;
    listed.iter().map(|name| position(table, name)).collect()
}

pub fn position(table: &Table, name: &str) -> Result<usize> {
    table.position(name).map_or_else(|| no_such_column(name, &table.name), Ok)
}

pub fn no_such_column<T>(name: &str, relation: &str) -> Result<T> {
    fail(SqlState::UNDEFINED_COLUMN, format!("column \"{name}\" of relation \"{relation}\" does not exist"))
}

pub fn generated_always(refusal: &str, column: &str) -> Error {
    Error::new(SqlState::GENERATED_ALWAYS, format!("{refusal} column \"{column}\""))
        .with_detail(format!("Column \"{column}\" is an identity column defined as GENERATED ALWAYS."))
}

fn is_default(cell: &Cell) -> bool {
    matches!(cell, Cell::Default)
}

/// With no list of columns, a short row fills the table's first ones.
fn fit(targets: &mut Vec<usize>, width: usize, listed: bool) -> Result<()> {
    if width > targets.len() {
        return fail(SqlState::SYNTAX_ERROR, "INSERT has more expressions than target columns");
    }
    if width < targets.len() && listed {
        return fail(SqlState::SYNTAX_ERROR, "INSERT has more target columns than expressions");
    }
    targets.truncate(width);
    Ok(())
}
