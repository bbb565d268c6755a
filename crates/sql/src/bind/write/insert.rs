//! INSERT, as a query that delivers whole rows of its table.

use std::{
    collections::{BTreeMap, btree_map::Entry},
    sync::Arc,
};

use expression::Constraint;
use itertools::{Itertools, izip};
use model::{
    CheckConstraint, Column, Error, Expr, Generated, Result, SortKey, SqlState, Table, TableColumn, Type, Value,
    acl::Privileges,
    logical::{Logical, Query},
};

use super::{WriteBinder, fail};
use crate::{
    KeyUse, Statement, Step, Write,
    bind::{
        query::{IN_VALUES, QueryBinder, Rows, Scope, calls_a_sequence, is_listed, scope_of, unequal_lengths},
        resolve::{check_unique, position},
    },
    lower::{bigint, tree},
    parse::{Cell, Insert, OnConflict, Overriding, Source},
};

/// Each adds a column to every row of its list.
const MAX_DRAWING_CELLS: usize = 64;

/// Expressions for some of a table's columns, by their positions.
pub type Values = BTreeMap<usize, Expr>;

/// Rows for a table, as far as their statement gives them.
pub struct Given {
    pub plan: Logical,
    pub values: Values,
    /// The order in which the rows draw.
    pub order: Vec<SortKey>,
}

/// The whole rows that an INSERT would add if none had a conflict.
pub struct Proposed {
    pub table: Arc<Table>,
    pub plan: Logical,
    pub row: Vec<Column>,
    pub order: Vec<SortKey>,
    pub is_one: bool,
    /// As `Chosen::are_few`.
    pub are_few: bool,
}

impl WriteBinder<'_, '_> {
    pub fn insert(&mut self, insert: &Insert) -> Result<Statement> {
        insert.with.iter().try_for_each(|with| self.queries.with(with))?;
        let table = self.written_table(&insert.table)?;
        if insert.on_conflict.is_none() {
            self.heed_policies(&table, Privileges::INSERT);
        }
        self.insert_into(table, insert)
    }

    pub fn insert_into(&mut self, table: Arc<Table>, insert: &Insert) -> Result<Statement> {
        let mut rows = self.proposed(table, insert)?;
        let rounds = self.begin_rounds(&mut rows, insert)?;
        let keys = match &insert.on_conflict {
            Some(clause @ OnConflict { assignments: Some(list), .. }) => {
                return self.upsert((rows, rounds), insert, clause, list);
            }
            Some(clause) => self.skip_conflicts(&mut rows, insert, &clause.arbiter)?,
            None => KeyUse::Adds,
        };
        let (Proposed { table, mut plan, row, order, are_few, .. }, mut returning) = (rows, Vec::new());
        if !insert.returning.is_empty() {
            let scope = scope_of(&table, self.written_alias(&insert.alias).as_ref(), &row);
            self.queries.need_select_to_name(&table, &row);
            returning = self.returned(&insert.returning, scope, &mut plan, (&row, &order))?;
        } else if are_few && insert.on_conflict.is_some() {
            returning = self.end_listed_step(&mut plan, row.clone(), &order)?;
        }
        let (steps, query) =
            (std::mem::take(&mut self.queries.steps), self.queries.builder.finish(plan, row, Vec::new())?);
        Ok(Statement::Write(Box::new(Write {
            tag: "INSERT",
            table,
            steps,
            query,
            keys,
            returning,
            rounds,
            if_several_rows: None,
        })))
    }

    fn proposed(&mut self, table: Arc<Table>, insert: &Insert) -> Result<Proposed> {
        let keeps_order = insert.on_conflict.is_some() || !insert.returning.is_empty();
        let Given { mut plan, mut values, order } = self.given(&table, insert, keeps_order)?;
        let (are_few, kept) = (is_listed(&plan), order.iter().filter(|_| keeps_order).map(|key| key.column));
        let is_one = self.rows_of(&insert.source).len() == 1;
        // A query or a longer list gives its values first, and then the defaults follow.
        if is_one {
            self.add_drawing_defaults(&table, &mut values)?;
            self.queries.draw_in_order_of(values.values());
        }
        self.draw_for_row(&table, &mut plan, &mut values, (&kept.collect_vec(), &order))?;
        // A row that has a conflict never reaches the writer, and must be refused for a NULL all the same.
        let row = self.checked_row(&table, &mut plan, values, insert.on_conflict.is_some())?;
        Ok(Proposed { table, plan, row, order, is_one, are_few })
    }

    fn given(
        &mut self,
        table: &Table,
        Insert { columns, overriding, source, .. }: &Insert,
        keeps_order: bool,
    ) -> Result<Given> {
        let mut targets = self.written_columns(table, columns.as_deref())?;
        let rows = self.rows_of(source);
        let mut given = match source {
            Source::Rows(_) => {
                let Ok(width) = rows.iter().map(|row| row.len()).all_equal_value() else { return unequal_lengths() };
                fit(&mut targets, width, columns.is_some())?;
                self.listed_rows(table, &targets, &rows, keeps_order)?
            }
            Source::Query(query) => {
                let rows = self.queries.query(query)?;
                fit(&mut targets, rows.outputs.len(), columns.is_some())?;
                let value = |((_, value), &at): (_, &usize)| Ok((at, self.queries.assign(value, &table.columns[at])?));
                let values = izip!(rows.outputs, &targets).map(value).collect::<Result<_>>()?;
                Given { plan: rows.plan, values, order: rows.order.breaking_ties_of(&[]) }
            }
        };
        self.queries.note_written(table, model::acl::Privileges::INSERT, &targets);
        for (index, at) in targets.into_iter().enumerate() {
            let is_all_default = || !rows.is_empty() && rows.iter().all(|row| is_default(&row[index]));
            if overridden(table, at, *overriding, is_all_default)? {
                given.values.remove(&at);
            }
        }
        Ok(given)
    }

    fn listed_rows(&mut self, table: &Table, targets: &[usize], rows: &[&[Cell]], keeps_order: bool) -> Result<Given> {
        // A cell that draws is bound once for all rows that have it, and a flag says which those are.
        let draws = |&(cell, at): &(&Cell, usize)| match cell {
            Cell::Default => default_draws(table, at),
            Cell::Expr(expr) => calls_a_sequence(expr),
            _ => false,
        };
        let drawing =
            rows.iter().flat_map(|row| row.iter().zip(targets.iter().copied())).filter(draws).unique().collect_vec();
        super::refuse(&[(drawing.len() > MAX_DRAWING_CELLS, "so many different calls of nextval in one list")])?;
        let (columns, mut values) = self.columns_for(table, targets);
        let flags = drawing.iter().map(|_| self.queries.builder.names.column("draws", Type::Boolean)).collect_vec();
        let may_draw = !drawing.is_empty() || (0..table.columns.len()).any(|at| default_draws(table, at));
        let is_ordered = rows.len() > 1 && (keeps_order || may_draw);
        let number = is_ordered.then(|| self.queries.builder.names.column("row number", Type::BigInt));
        let bind_row = |queries: &mut QueryBinder, (at, row): (u64, &&[Cell])| {
            let cells = || row.iter().zip(targets.iter().copied());
            queries.widen_for_row(table, cells());
            let flag = |&wanted| Expr::Literal(Value::Boolean(cells().any(|cell| cell == wanted)), Type::Boolean);
            let more = drawing.iter().map(flag).chain(number.map(|_| bigint(at)));
            queries.for_row(at as usize, |queries| {
                let value = |(cell, at)| {
                    queries.cell(if drawing.contains(&(cell, at)) { &Cell::Null } else { cell }, table, at)
                };
                cells().map(value).chain(more.map(Ok)).collect()
            })
        };
        let all = [&columns[..], &flags, number.as_slice()].concat();
        let plan = self
            .queries
            .within(Scope::default(), IN_VALUES, |queries| queries.list_rows(all, (0..).zip(rows), bind_row))?;
        let order = Vec::from_iter(number.map(|column| SortKey { column, descending: false, nulls_first: false }));
        for ((cell, at), flag) in izip!(drawing, flags) {
            let drawn = self.queries.within(Scope::default(), IN_VALUES, |queries| queries.cell(cell, table, at))?;
            values.insert(at, tree::choose(flag.into(), drawn, values[&at].clone()));
        }

        Ok(Given { plan, values, order })
    }

    fn columns_for(&mut self, table: &Table, targets: &[usize]) -> (Vec<model::Column>, Values) {
        let column = |&at: &usize| {
            let column = self.queries.builder.names.column(&table.columns[at].name, table.columns[at].ty);
            (column, (at, column.into()))
        };
        targets.iter().map(column).unzip()
    }

    /// As `whole_rows`, for rows that may have to draw from the table's sequences.
    pub fn numbered_rows(&mut self, table: &Table, given: Given) -> Result<(Vec<Step>, Query)> {
        let Given { mut plan, mut values, order } = given;
        self.draw_for_row(table, &mut plan, &mut values, (&[], &order))?;
        Ok((std::mem::take(&mut self.queries.steps), self.whole_rows(table, plan, values)?))
    }

    /// As `draw`, and for the columns that `values` lacks too.
    fn draw_for_row(
        &mut self,
        table: &Table,
        plan: &mut Logical,
        values: &mut Values,
        kept: (&[Column], &[SortKey]),
    ) -> Result<()> {
        self.add_drawing_defaults(table, values)?;
        self.queries.draw(plan, values.values_mut(), kept)
    }

    pub fn add_drawing_defaults(&mut self, table: &Table, values: &mut Values) -> Result<()> {
        for at in (0..table.columns.len()).filter(|&at| default_draws(table, at)) {
            if let Entry::Vacant(place) = values.entry(at) {
                place.insert(self.queries.default_of(table, at)?);
            }
        }
        Ok(())
    }

    /// Fills in the defaults of the columns that `values` lacks, and tests the constraints.
    pub fn whole_rows(&mut self, table: &Table, mut plan: Logical, values: Values) -> Result<Query> {
        let output = self.checked_row(table, &mut plan, values, false)?;
        self.queries.builder.finish(plan, output, Vec::new())
    }

    pub fn with_defaults(&mut self, table: &Table, mut values: Values) -> Result<Vec<Expr>> {
        (0..table.columns.len())
            .map(|at| values.remove(&at).map_or_else(|| self.queries.default_of(table, at), Ok))
            .collect()
    }

    /// Columns that hold `values`, with the collations of the table's columns, whatever they are made from.
    pub fn compute_row(&mut self, table: &Table, plan: &mut Logical, values: Vec<Expr>) -> Result<Vec<Column>> {
        let (mut row, mut copies) = (self.queries.compute(plan, values)?, Vec::new());
        for (at, column) in row.iter_mut().enumerate() {
            let is_in_c = table.properties.in_c.contains(&at);
            if self.queries.builder.in_c.contains(column) != is_in_c {
                let own = self.queries.builder.names.column(&table.columns[at].name, column.ty);
                self.queries.builder.in_c.extend(is_in_c.then_some(own));
                copies.push((own, std::mem::replace(column, own).into()));
            }
        }
        *plan = tree::map(tree::take(plan), copies);
        Ok(row)
    }

    fn checked_row(
        &mut self,
        table: &Table,
        plan: &mut Logical,
        values: Values,
        tests_nulls: bool,
    ) -> Result<Vec<Column>> {
        let values = self.with_defaults(table, values)?;
        let mut row = self.compute_row(table, plan, values)?;
        // One column carries the tests. In the key, it would hide from the planner that rows are on their shards already.
        let carrier = (0..row.len()).find(|at| !table.key().contains(at)).unwrap_or(0);
        let has_value = |(at, TableColumn { name, .. }): (usize, &TableColumn)| {
            let message =
                format!("null value in column \"{name}\" of relation \"{}\" violates not-null constraint", table.name);
            (tree::not(tree::is_null(row[at].into())), message)
        };
        let not_null = table.visible().filter(|(_, column)| tests_nulls && column.not_null).map(has_value).collect();
        let checked =
            self.checked(expression::checked(row[carrier].into(), Constraint::NotNull, not_null), table, &row)?;
        row[carrier] = self.queries.compute(plan, vec![checked])?[0];
        Ok(row)
    }

    pub fn finish_new_rows(&mut self, table: &Table, rows: Rows) -> Result<Query> {
        self.whole_rows(table, rows.plan, rows.outputs.into_iter().map(|(_, value)| value).enumerate().collect())
    }

    /// `value`, with the side effect that `row` is refused unless it meets the table's constraints.
    pub fn checked(&mut self, value: Expr, table: &Table, row: &[Column]) -> Result<Expr> {
        let condition = |(name, check): (&String, &CheckConstraint)| {
            let message = format!("new row for relation \"{}\" violates check constraint \"{name}\"", table.name);
            Ok((self.queries.check(&check.condition, table, row)?.0, message))
        };
        let conditions = table.properties.checks.iter().map(condition).collect::<Result<_>>()?;
        let value = self.checked_for_policies(value, table, row)?;
        self.checked_for_partition(expression::checked(value, Constraint::Check, conditions), table, row)
    }
}

fn default_draws(table: &Table, position: usize) -> bool {
    table.properties.sequences.contains_key(&position) || table.properties.drawn_from.contains_key(&position)
}

/// Whether a column draws from its sequence in spite of the values that an INSERT has for it.
pub fn overridden(table: &Table, at: usize, overriding: Overriding, is_all_default: impl Fn() -> bool) -> Result<bool> {
    match (table.properties.sequences.get(&at).map(|sequence| sequence.generated), overriding) {
        (Some(Generated::Always | Generated::ByDefault), Overriding::UserValue) => Ok(true),
        (Some(Generated::Always), Overriding::Nothing) if !is_all_default() => {
            let error = generated_always("cannot insert a non-DEFAULT value into", &table.columns[at].name);
            Err(error.with_hint("Use OVERRIDING SYSTEM VALUE to override."))
        }
        _ => Ok(false),
    }
}

/// The positions of the listed columns, or else of all.
pub fn targets(table: &Table, listed: Option<&[String]>) -> Result<Vec<usize>> {
    let Some(listed) = listed else { return Ok(table.visible().map(|(at, _)| at).collect()) };
    check_unique(listed.iter())?;
    listed.iter().map(|name| position(table, name)).collect()
}

pub fn generated_always(refusal: &str, column: &str) -> Error {
    Error::new(SqlState::GENERATED_ALWAYS, format!("{refusal} column \"{column}\""))
        .with_detail(format!("Column \"{column}\" is an identity column defined as GENERATED ALWAYS."))
}

pub fn is_default(cell: &Cell) -> bool {
    matches!(cell, Cell::Default)
}

/// With no list of columns, a short row fills the table's first ones.
pub fn fit(targets: &mut Vec<usize>, width: usize, listed: bool) -> Result<()> {
    if width > targets.len() {
        return fail(SqlState::SYNTAX_ERROR, "INSERT has more expressions than target columns");
    }
    if width < targets.len() && listed {
        return fail(SqlState::SYNTAX_ERROR, "INSERT has more target columns than expressions");
    }
    targets.truncate(width);
    Ok(())
}
