//! Defining row policies.

use std::sync::Arc;

use itertools::Itertools;
use model::{
    CheckConstraint, Error, Formula, Result, SqlState, Table, View,
    policy::{Policy, RowSecurity},
    role::{RoleId, denied},
};

use super::{DefinitionBinder, fail};
use crate::{
    Statement,
    bind::resolve::{Partition, as_table, hides_as_much, is_changed, policies_for, positions_in_parent},
    parse::{CheckDefinition, Name, PolicyCommand, PolicyDefinition},
};

impl DefinitionBinder<'_, '_> {
    pub fn policy_command(&mut self, table: &Name, command: &PolicyCommand) -> Result<Statement> {
        // A partition keeps the policies that it was attached with, for the day when it is detached. It gets no new ones.
        let is_new_policy = matches!(command, PolicyCommand::Create(_)) && !self.schema.is_being_restored();
        if let Some(Partition { view: old, .. }) = self.resolver().partition_named(table).filter(|_| !is_new_policy) {
            self.resolver().need_on_view(&old, None);
            let ((tag, security), mut new) = (self.row_security_after(&as_table(&old), command)?, View::clone(&old));
            new.properties.row_security = security;
            return Ok(Statement::Steps { tag, steps: vec![Statement::AnnotateView { old, new: Arc::new(new) }] });
        }
        let old = self.resolver().table(table)?;
        let ((tag, security), mut new) = (self.row_security_after(&old, command)?, Table::clone(&old));
        new.properties.row_security = security;
        self.record_needs(&mut new);
        Ok(Statement::Annotate { tag, tables: vec![(old, new)] })
    }

    /// With the statement's tag.
    fn row_security_after(
        &mut self,
        old: &Table,
        command: &PolicyCommand,
    ) -> Result<(&'static str, Option<Arc<RowSecurity>>)> {
        let table = &old.name;
        if self.schema.identity().is_some_and(|it| !it.actor.owns(&old.properties.acl())) {
            return Err(denied(format!("must be owner of table {}", old.name)));
        }
        let mut security = old.properties.row_security.as_deref().cloned().unwrap_or_default();
        let mut tag = "ALTER TABLE";
        match command {
            PolicyCommand::Enable(is_on) => security.is_enabled = *is_on,
            PolicyCommand::Force(is_on) => security.is_forced = *is_on,
            PolicyCommand::Create(definition) => {
                let (name, policy) = (&definition.name, self.policy(old, definition)?);
                if security.policies.insert(name.clone(), policy).is_some() {
                    return fail(
                        SqlState::DUPLICATE_OBJECT,
                        format!("policy \"{name}\" for table \"{table}\" already exists"),
                    );
                }
                tag = "CREATE POLICY";
            }
            PolicyCommand::Drop { name, if_exists } => {
                if security.policies.remove(name).is_none() && !if_exists {
                    return fail(
                        SqlState::UNDEFINED_OBJECT,
                        format!("policy \"{name}\" for table \"{table}\" does not exist"),
                    );
                }
                tag = "DROP POLICY";
            }
        }
        Ok((tag, (security != RowSecurity::default()).then(|| Arc::new(security))))
    }

    fn policy(&mut self, table: &Table, definition: &PolicyDefinition) -> Result<Policy> {
        let PolicyDefinition { is_permissive, command, roles, using, with_check, .. } = definition;
        let identity = self.schema.identity().ok_or_else(|| Error::unsupported("CREATE POLICY here"))?;
        let roles = roles.iter().map(|name| identity.grantee(name)).process_results(|ids| ids.unique().collect())?;
        let mut stored = |condition: &Formula| match self.condition_on(table, condition) {
            Err(_) if self.keeps_unusable(definition) => Ok(unusable_condition(table, condition)),
            bound => bound,
        };
        let [using, with_check] = [using, with_check].map(|it| it.as_ref().map(&mut stored).transpose());
        Ok(Policy { is_permissive: *is_permissive, command: *command, roles, using: using?, with_check: with_check? })
    }

    /// A script goes on after an error, and without a restrictive policy the table would show more rows. So one that
    /// cannot be applied is kept, and fails the statements that it governs. A dump says that it wants no checks.
    fn keeps_unusable(&self, definition: &PolicyDefinition) -> bool {
        let is_off = |(name, value): &(String, String)| name == "check_function_bodies" && value == "off";
        let is_of_dump = || self.schema.surroundings().settings.iter().any(is_off);
        self.schema.is_being_restored() || !definition.is_permissive && (definition.has_subquery() || is_of_dump())
    }

    /// It may say what a CHECK may, and is stored alike.
    fn condition_on(&mut self, table: &Table, condition: &Formula) -> Result<CheckConstraint> {
        let mut draft = table.clone();
        draft.properties.checks.clear();
        let added = self.add_check(&mut draft, &CheckDefinition { name: None, condition: condition.clone() });
        added.map_err(|error| error.with_detail("A policy's condition has the limits of a check constraint."))?;
        Ok(draft.properties.checks.into_values().next().expect("one was added"))
    }

    /// For DROP OWNED. It takes the table's owner, or a role could free itself of a restrictive policy.
    pub fn take_from_policies(&self, roles: &[RoleId], dropped: &[Arc<Table>], dependents: &mut crate::Dependents) {
        let names_one = |table: &Arc<Table>| {
            table.policies().flat_map(|(_, it)| &it.roles).any(|role| roles.contains(role)) && !dropped.contains(table)
        };
        for old in self.schema.tables().inspect(|_| model::interrupt::poll()).filter(names_one) {
            self.resolver().need(&old, None);
            let new = dependents.altering(old);
            Arc::make_mut(new.properties.row_security.get_or_insert_default()).policies.retain(|_, policy| {
                policy.roles.retain(|role| !roles.contains(role));
                !policy.roles.is_empty()
            });
            self.record_needs(new);
        }
    }
}

/// The row security of a partition that becomes `table`. Its own counts, unless only its parent's is enabled.
pub fn kept_when_detached(table: &Table, Partition { view, parent, .. }: &Partition) -> Option<Arc<RowSecurity>> {
    let both = view.properties.row_security.clone().into_iter().chain(policies_for(table, parent));
    both.min_by_key(|security| !security.is_enabled)
}

/// What a table keeps of its row security as a partition of `parent`. A mere copy of the parent's policies, as a DETACH leaves
/// one, would outlast their replacement.
pub fn kept_as_partition(table: &Table, parent: &Table) -> Option<Arc<RowSecurity>> {
    let is_copy = table.policies().next().is_some() && hides_as_much(parent, table);
    let as_view = Table::new(table.id, table.full_name(), table.visible_columns(), table.distribution.clone());
    policies_for(&as_view, table).filter(|_| !is_copy)
}

/// Moves a partition's own policies to its `new` columns, among which a dropped one leaves no gap.
pub fn follow_columns(old: &View, new: &mut View, parent: &Table) -> Result<()> {
    let old_columns = positions_in_parent(old).into_iter().zip(old.columns.iter().cloned());
    let (old, mut before) = (as_table(old), parent.clone());
    old_columns.for_each(|(at, column)| {
        before.columns[at] = column;
        before.properties.hidden.remove(&at);
    });
    before.properties.row_security = policies_for(&before, &old);
    new.properties.row_security = policies_for(&as_table(new), &old);
    check_columns_kept(&before, parent)
}

/// It counts as naming every column that its text may name, so that no change of those gives it another meaning.
fn unusable_condition(table: &Table, condition: &Formula) -> CheckConstraint {
    let text = condition.sql.to_lowercase();
    let named = table.visible().filter(|(_, column)| text.contains(&column.name.to_lowercase()));
    CheckConstraint { condition: condition.clone(), columns: named.map(|(at, _)| at).collect() }
}

/// A policy is stored as text, so the columns that it names must stay as they are.
pub fn check_columns_kept(old: &Table, new: &Table) -> Result<()> {
    let is_changed = |&at: &usize| is_changed(at, old, new);
    match old.policies().find(|(_, policy)| policy.conditions().flat_map(|it| &it.columns).any(is_changed)) {
        None => Ok(()),
        Some((name, _)) => Err(Error::unsupported("dropping, renaming or retyping a column that a policy names")
            .with_hint(format!("Drop the policy \"{name}\" and create it again, in the same transaction."))),
    }
}
