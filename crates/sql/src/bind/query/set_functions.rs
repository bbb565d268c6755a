//! Functions that return sets, in FROM.

use expression::{SetColumn, is_set_function};
use model::{
    Expr, Result, Type, Value,
    logical::{Logical, Series, Unnest},
};
use sqlparser::ast;

use super::{QueryBinder, from::Relation, row_order::RowOrder, scope::Field};
use crate::{lower::tree, parse::identifier};

/// How many members a set is taken to have, unless it is a constant. PostgreSQL guesses the same of an array.
const GUESSED_MEMBERS: u64 = 10;

impl QueryBinder<'_> {
    pub fn set_call(&mut self, name: &str, args: Vec<Expr>) -> Result<Vec<SetColumn>> {
        let columns = expression::set_call(name, args, &self.environment)?.into_iter();
        Ok(columns.map(|column| SetColumn { set: self.parameters.learn(column.set), ..column }).collect())
    }

    pub fn set_function(
        &mut self,
        name: &str,
        args: Vec<Expr>,
        with_ordinality: bool,
        alias: &Option<ast::TableAlias>,
    ) -> Result<Relation> {
        let label = alias.as_ref().map_or(name.into(), |alias| identifier(&alias.name));
        let mut plan = tree::unit();
        let (fields, order) = if is_set_function(name) {
            let columns = self.set_call(name, args)?;
            let unnamed = if columns.len() == 1 { &label } else { name };
            let columns: Vec<_> = columns.into_iter().map(|it| (it.name.unwrap_or(unnamed).to_owned(), it)).collect();
            self.members(&mut plan, columns, with_ordinality)?
        } else {
            super::refuse(&[(with_ordinality, "WITH ORDINALITY of a function that returns no set")])?;
            let value = self.scalar_function(name, args)?;
            (vec![Field { name: label.clone(), column: self.compute(&mut plan, vec![value])?[0] }], RowOrder::default())
        };
        let is_scalar = fields.len() == 1;
        let mut relation = self.labelled(plan, fields, label, alias)?;
        relation.scope.tables[0].is_scalar = is_scalar;
        Ok(Relation { order, ..relation })
    }

    /// Makes `plan`, which is one row, give the members of these sets.
    fn members(
        &mut self,
        plan: &mut Logical,
        columns: Vec<(String, SetColumn)>,
        with_ordinality: bool,
    ) -> Result<(Vec<Field>, RowOrder)> {
        // The planner knows more of a series than of other sets, and it needs no column for its order.
        if let ([(name, only)], false) = (&columns[..], with_ordinality)
            && let Some([start, stop, step]) = constant_series(&only.set)
        {
            let column = self.builder.names.column(name, only.ty);
            *plan = Logical::Series(Series { column, start, stop, step });
            return Ok((vec![Field { name: name.clone(), column }], RowOrder::as_generated(column, step < 0)));
        }
        let names: Vec<_> = columns.iter().map(|(name, _)| name.clone()).collect();
        let unnest = self.unnest(plan, columns)?;
        let names = names.into_iter().chain(with_ordinality.then(|| "ordinality".into()));
        let fields = names.zip(unnest.outputs()).map(|(name, column)| Field { name, column });
        Ok((fields.collect(), RowOrder::as_generated(unnest.ordinality, false)))
    }

    /// Repeats the rows of `plan` for the members of these sets, each of which comes with the name of its column.
    pub fn unnest(&mut self, plan: &mut Logical, columns: Vec<(String, SetColumn)>) -> Result<Unnest> {
        let counts: Vec<_> = columns.iter().map(|(_, column)| self.counted_members(column)).collect();
        let rows_each = counts.iter().map(|count| count.unwrap_or(GUESSED_MEMBERS)).max().unwrap_or(0);
        let is_regular = counts.iter().all(|&count| count == Some(rows_each));
        let sets = self.compute(plan, columns.iter().map(|(_, column)| column.set.clone()).collect())?;
        let mut member = |set, (name, column): (String, SetColumn)| {
            let member = self.builder.names.column(name, column.ty);
            self.builder.pass_on_collation(&[column.set], member);
            (set, member)
        };
        let sets = sets.into_iter().zip(columns).map(|(set, column)| member(set, column)).collect();
        let ordinality = self.builder.names.column("ordinality", Type::BigInt);
        let unnest = Unnest { sets, ordinality, keeps_empty: false, rows_each, is_regular };
        *plan = Logical::Unnest { input: Box::new(tree::take(plan)), unnest: unnest.clone() };
        Ok(unnest)
    }

    fn counted_members(&self, SetColumn { set, ty, .. }: &SetColumn) -> Option<u64> {
        let is_constant = !self.is_outlining && set.columns().is_empty() && !expression::is_volatile(set);
        let value = is_constant.then(|| expression::evaluate_constant(set))?.ok()?;
        Some(expression::array::Members::new(&Value::to_array(set.ty(), [&value]), *ty).open(0))
    }
}

/// The start, the end and the step, if `set` is a valid series of integers with constant arguments.
fn constant_series(set: &Expr) -> Option<[i64; 3]> {
    let Expr::Call { args, ty: Type::Bytea, .. } = set else { return None };
    let [start, stop, step] = [0, 1, 2].map(|at| match expression::fold(args[at].clone()) {
        Expr::Literal(Value::Int(number), _) => Some(number),
        _ => None,
    });
    Some([start?, stop?, step.filter(|&step| step != 0)?])
}
