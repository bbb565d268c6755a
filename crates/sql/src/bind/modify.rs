//! DELETE and UPDATE, as queries that deliver changes: see `Statement::Modify`.

use itertools::{Itertools, izip};
use model::{
    Column, Error, Expr, Generated, Result, SqlState, Table, Type, Value,
    logical::{JoinKind, Logical, Source},
};

use super::{
    Binder, fail,
    formulas::scope_of,
    scope::Clause,
    writes::{generated_always, targets},
};
use crate::{
    Statement,
    lower::tree,
    parse::{Cell, Modify},
};

/// The rows to change, each once.
struct Chosen {
    plan: Logical,
    columns: Vec<Column>,
    id: [Column; 2],
}

impl Binder<'_> {
    pub fn modify(&mut self, modify: &Modify) -> Result<Statement> {
        modify.with.iter().try_for_each(|with| self.with(with))?;
        let table = self.table(&modify.table)?;
        let alias = modify.alias.clone().unwrap_or_else(|| table.name.clone());
        let columns = self.row_of(&table, &alias);
        self.need_select_to_name(&table, &columns);
        let id =
            ["row_write", "row_number"].map(|name| self.builder.names.column(format!("{alias}.{name}"), Type::BigInt));
        let mut scope = scope_of(&table, modify.alias.as_ref(), &columns);
        let scanned = columns.iter().copied().chain(id).enumerate().collect();
        let scan = Logical::Scan { source: Source::Table(table.clone()), alias, columns: scanned };

        let others = self.tables(&modify.others)?;
        scope.append(others.scope)?;
        let mut plan = self.builder.lateral(JoinKind::Inner, scan, others.plan, Expr::TRUE)?;
        let query = self.within(scope, Clause::Plain("UPDATE"), |binder| {
            if let Some(condition) = &modify.condition {
                let bind = |binder: &mut Self| binder.condition(condition, "WHERE");
                let condition = binder.in_clause(Clause::Plain("WHERE"), bind)?;
                plan = binder.filter(plan, condition)?;
            }
            if !modify.others.is_empty() {
                // A row with several partners takes any one. With the key among these columns, no row has to move.
                let same_row = id.into_iter().chain(table.key().iter().map(|&at| columns[at])).collect();
                plan = binder.builder.limit_each(plan, same_row, Vec::new(), 0, Some(1));
            }
            let mut chosen = Chosen { plan, columns, id };
            let changes = match &modify.assignments {
                Some(assignments) => binder.updates(&table, &mut chosen, assignments)?,
                None => deletions(&table, &chosen),
            };
            let output = binder.compute(&mut chosen.plan, changes)?;
            binder.builder.finish(chosen.plan, output, Vec::new())
        })?;
        Ok(Statement::Modify { tag: if modify.assignments.is_some() { "UPDATE" } else { "DELETE" }, table, query })
    }

    fn updates(&mut self, table: &Table, chosen: &mut Chosen, assignments: &[(String, Cell)]) -> Result<Vec<Expr>> {
        if let Some(name) = assignments.iter().map(|(name, _)| name).duplicates().next() {
            return fail(SqlState::SYNTAX_ERROR, format!("multiple assignments to same column \"{name}\""));
        }
        let names = assignments.iter().map(|(name, _)| name.clone()).collect_vec();
        let kept = |(at, &column): (usize, &Column)| {
            let is_dropped = table.properties.hidden.contains(&at) && table.random_key() != Some(at);
            if is_dropped { tree::null(column.ty) } else { column.into() }
        };
        let mut values = chosen.columns.iter().enumerate().map(kept).collect_vec();
        for (position, (_, cell)) in izip!(targets(table, Some(&names))?, assignments) {
            match (cell, table.properties.sequences.get(&position)) {
                (Cell::Default, Some(_)) => return Err(Error::unsupported("an UPDATE that draws from a sequence")),
                (_, Some(sequence)) if sequence.generated == Generated::Always => {
                    return Err(generated_always("cannot update", &table.columns[position].name));
                }
                _ => values[position] = self.cell(cell, table, position)?,
            }
        }
        let new = self.compute(&mut chosen.plan, values)?;
        let is_added = self.checked(Expr::TRUE, table, &new)?;
        if table.key().iter().all(|&at| new[at] == chosen.columns[at]) {
            return Ok(new.into_iter().chain(chosen.id).map(Expr::from).chain([is_added]).collect());
        }
        // The old row and the new one may belong to different shards, so they travel as two changes.
        let adds = self.builder.names.column("adds", Type::Boolean);
        let both =
            Logical::Values { columns: vec![adds], rows: [false, true].map(|it| vec![Value::Boolean(it)]).into() };
        chosen.plan = tree::join(JoinKind::Inner, tree::take(&mut chosen.plan), both, []);
        let no_id = chosen.id.map(|column| tree::null(column.ty));
        let additions = new.into_iter().map(Expr::from).chain(no_id).chain([is_added]);
        Ok(izip!(additions, deletions(table, chosen)).map(|(new, old)| tree::choose(adds.into(), new, old)).collect())
    }
}

/// Of a deleted row's values only the key is needed, to find its shard.
fn deletions(table: &Table, chosen: &Chosen) -> Vec<Expr> {
    let value = |(at, &column): (usize, &Column)| match table.key().contains(&at) {
        true => column.into(),
        false => tree::null(column.ty),
    };
    chosen.columns.iter().enumerate().map(value).chain(chosen.id.map(Expr::from)).chain([Expr::FALSE]).collect()
}
