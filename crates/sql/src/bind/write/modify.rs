//! DELETE and UPDATE.

use model::{Expr, Result, acl::Privileges, logical::JoinKind};

use super::{
    WriteBinder,
    effects::{Chosen, Effect},
};
use crate::{
    Statement,
    bind::query::{Clause, QueryBinder},
    parse::Modify,
};

impl WriteBinder<'_, '_> {
    pub fn modify(&mut self, modify: &Modify) -> Result<Statement> {
        modify.with.iter().try_for_each(|with| self.queries.with(with))?;
        let (mut target, scan) = self.named_target(&modify.table, &modify.alias)?;
        self.heed_policies(
            &target.table,
            if modify.assignments.is_some() { Privileges::UPDATE } else { Privileges::DELETE },
        );
        let scan = self.changeable_rows(&mut target, scan)?;
        let (mut scope, others) = (self.in_written_order(target.scope()), self.queries.tables(&modify.others)?);
        scope.append(others.scope.clone())?;
        let mut plan = self.queries.builder.lateral(JoinKind::Inner, scan, others.plan, Expr::TRUE)?;

        self.within(scope, Clause::Plain("UPDATE"), |binder| {
            if let Some(condition) = &modify.condition {
                let bind = |queries: &mut QueryBinder| queries.condition(condition, "WHERE");
                let condition = binder.queries.in_clause(Clause::Plain("WHERE"), bind)?;
                plan = binder.queries.filter(plan, condition)?;
            }
            if !modify.others.is_empty() {
                // A row with several partners takes any one. With the key among these columns, no row has to move.
                plan = binder.queries.builder.limit_each(plan, target.address(), Vec::new(), 0, Some(1));
            }
            let effect = modify.assignments.as_ref().map_or(Ok(Effect::Delete), |list| binder.update(&target, list))?;
            let chosen = Chosen { plan, effects: vec![(Expr::TRUE, effect)], order: Vec::new(), are_few: false };
            binder.change_rows(modify.tag(), target, chosen, (&modify.returning, others.scope))
        })
    }
}
