//! Applying row policies to what a statement reads.

use std::sync::Arc;

use model::{Column, Error, Expr, Result, SqlState, Table, View, acl::Privileges, logical::Logical, role::denied};

use super::{QueryBinder, constants::Text, fail};
use crate::{
    bind::resolve::{Partition, as_table, hides_as_much, is_changed},
    lower::tree,
    rights::Secured,
};

impl QueryBinder<'_> {
    /// Whether the policies for a kind of statement let the role have `row`. For a new row, WITH CHECK counts.
    pub fn policies_allow(&mut self, table: &Table, row: &[Column], command: Privileges, is_new: bool) -> Result<Expr> {
        if self.environment.refuses_policies {
            return Err(denied(format!(
                "query would be affected by row-level security policy for table \"{}\"",
                table.name
            )));
        }
        let mut restrictive = Vec::new();
        for (definition, actor) in self.resolver.policing(table) {
            let mut permissive = vec![Expr::FALSE];
            for (name, policy) in definition.policies().filter(|(_, policy)| policy.governs(&actor, command)) {
                let Some(rule) = policy.with_check.as_ref().filter(|_| is_new).or(policy.using.as_ref()) else {
                    continue;
                };
                let about = format!("policy \"{name}\" of table \"{}\"", table.name);
                if rule.columns.iter().any(|&at| is_changed(at, table, &definition)) {
                    let message = format!("{about} names a column that is newer than this transaction");
                    return fail(SqlState::SERIALIZATION_FAILURE, message);
                }
                // Its constants have the names of a later catalog than the one in which they would be looked up.
                let is_of_snapshot = table.policies().flat_map(|(_, it)| it.conditions()).any(|it| it == rule);
                if !is_of_snapshot && Text::Formula(&rule.condition.sql, &table.schema).relations().next().is_some() {
                    return fail(SqlState::SERIALIZATION_FAILURE, format!("{about} is newer than this transaction"));
                }
                let bound = self.check(&rule.condition, table, row);
                let (condition, _) =
                    bound.map_err(|error| error.with_detail(format!("The {about} cannot be applied.")))?;
                if policy.is_permissive { &mut permissive } else { &mut restrictive }.push(condition);
            }
            restrictive.push(tree::any(permissive));
        }
        Ok(Expr::all(restrictive))
    }

    /// The visible rows of `plan`. The first column of each pair gets the value of the second.
    pub fn masked(&mut self, mut plan: Logical, is_visible: Expr, columns: Vec<(Column, Column)>) -> Result<Logical> {
        let is_visible = Expr::from(self.compute(&mut plan, vec![is_visible])?[0]);
        // The planner may test the query's own conditions first, or on samples. An error or an estimate would then tell of
        // hidden values. So the query gets columns that are NULL in a hidden row, whatever the order.
        let masks =
            columns.into_iter().map(|(own, stored)| (own, tree::when(is_visible.clone(), stored.into()))).collect();
        Ok(tree::map(tree::filter(plan, [is_visible]).behind_barrier(), masks))
    }

    /// A partition's own policies are never applied. If it has row security, its name is closed instead, unless its parent's
    /// policies hide as much. That goes for the snapshot and for the newest catalog.
    pub fn check_not_closed(&self, view: &Arc<View>) -> Result<()> {
        let (Some(identity), Some(Partition { parent, .. })) =
            (self.schema.identity(), self.resolver.as_partition(view.clone()))
        else {
            return Ok(());
        };
        let acting = self.resolver.acting_for(self.resolver.open_views.last());
        let owner = acting.map(|above| identity.actor.other(self.resolver.owners_of(above).1));
        let closes = |view: &View, parent: &Table| {
            let own = view.properties.row_security.as_ref().map(|_| as_table(view));
            own.is_some_and(|own| {
                own.restricts(owner.as_ref().unwrap_or(&identity.actor)) && !hides_as_much(parent, &own)
            })
        };
        let newest_view = self.schema.newer(&Secured::View(view.name.clone())).and_then(|it| it.view);
        let newest_parent = self.schema.newer(&Secured::of(&parent)).and_then(|it| it.table);
        let is_closed = closes(view, &parent)
            || closes(newest_view.as_ref().unwrap_or(view), newest_parent.as_ref().unwrap_or(&parent));
        match is_closed && self.reads_rows() && !self.resolver.moves_rows {
            true => {
                Err(Error::unsupported(format!("using partition \"{}\" under its own row security", view.name.name))
                    .with_hint(
                        "Name the parent. Or give that the policies, and disable row security on the partition.",
                    ))
            }
            false => Ok(()),
        }
    }

    /// False while a view is only defined or described.
    pub fn reads_rows(&self) -> bool {
        self.resolver.defined_view.is_none() && self.notes.respellings.is_none() && !self.is_outlining
    }
}
