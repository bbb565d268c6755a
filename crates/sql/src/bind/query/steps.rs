//! The parts of a write whose rows pass through the coordinator: to draw from sequences, and for RETURNING.

use itertools::izip;
use model::{Column, Result, SortKey, Type, logical::Logical};
use sqlparser::ast;

use super::{
    QueryBinder,
    decimals::decimal_types,
    returned::Traits,
    scope::{Clause, Scope},
    stored_types::declared_type,
};
use crate::{Step, lower::tree};

/// As `Write::returning`.
pub type Returned = Vec<((String, Type), usize)>;

impl QueryBinder<'_> {
    /// Makes `plan` a step, and puts the input of the next query in its place. That has only `columns`, each once.
    pub fn end_step(&mut self, plan: &mut Logical, columns: Vec<Column>, order: &[SortKey]) -> Result<&mut Step> {
        let columns = tree::unique(columns);
        let root = std::mem::replace(plan, Logical::Input { columns: columns.clone() });
        let query = self.builder.finish_step(root, columns, order.to_vec())?;
        self.steps.push(Step { query, draws: Vec::new() });
        Ok(self.steps.last_mut().expect("one was just added"))
    }

    /// Computes the client's rows in one step with the columns that are `written`. So both come from one run of `plan`,
    /// however often writing them has to be tried.
    pub fn returning(
        &mut self,
        items: &[ast::SelectItem],
        scope: Scope,
        plan: &mut Logical,
        (written, order): (&[Column], &[SortKey]),
    ) -> Result<Returned> {
        self.note_declared(scope.tables[0].fields.iter().map(|field| field.column));
        // The list must not see what only the other clauses may name, such as `excluded`.
        let enclosing = std::mem::take(&mut self.blocks);
        self.own_writes.is_in_returning = true;
        let list = self.within(scope, Clause::Plain("RETURNING"), |binder| {
            let (mut outputs, scales) = binder.select_list(items)?;
            binder.end_aliases(&mut outputs)?;
            let (names, exprs): (Vec<_>, _) = outputs.into_iter().unzip();
            Ok((names, binder.compute(plan, exprs)?, scales))
        });
        (self.blocks, self.own_writes.is_in_returning) = (enclosing, false);
        let (names, columns, scales) = list?;
        let traits = |(column, &scale)| Traits { scale, is_in_c: self.builder.in_c.contains(column) };
        self.returned = columns.iter().zip(&scales).map(traits).collect();
        let wants_decimals = self.environment.decimals;
        let query = &self.end_step(plan, [written, &columns].concat(), order)?.query;
        let decimals = wants_decimals.then(|| decimal_types(query));
        let returned = |(name, column, scale): (String, Column, _)| {
            let at = query.output.iter().position(|&output| output == column).expect("the step delivers it");
            ((name, decimals.as_ref().map_or_else(|| declared_type(column.ty, scale), |types| types[at])), at)
        };
        Ok(izip!(names, columns, scales).map(returned).collect())
    }
}
