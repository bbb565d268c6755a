//! Defining row policies, and applying them to what a statement reads.

use std::{borrow::Cow, sync::Arc};

use itertools::Itertools;
use model::{
    CheckConstraint, Column, Error, Expr, Formula, Result, SqlState, Table, View,
    acl::Privileges,
    logical::{Logical, Source},
    policy::{Policy, RowSecurity},
    role::{Actor, RoleId, denied},
};

use super::{Binder, fail, partitions::Partition};
use crate::{
    Statement,
    lower::tree,
    parse::{CheckDefinition, Name, PolicyCommand, PolicyDefinition},
    rights::Secured,
};

impl Binder<'_> {
    pub fn policy_command(&mut self, table: &Name, command: &PolicyCommand) -> Result<Statement> {
        // A partition keeps the policies that it was attached with, for the day when it is detached. It gets no new ones.
        let is_new_policy = matches!(command, PolicyCommand::Create(_)) && !self.schema.is_being_restored();
        if let Some(Partition { view: old, .. }) = self.partition_named(table).filter(|_| !is_new_policy) {
            self.need_on_view(&old, None);
            let ((tag, security), mut new) = (self.row_security_after(&as_table(&old), command)?, View::clone(&old));
            new.properties.row_security = security;
            return Ok(Statement::Steps { tag, steps: vec![Statement::AnnotateView { old, new: Arc::new(new) }] });
        }
        let old = self.table(table)?;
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
            self.need(&old, None);
            let new = dependents.altering(old);
            Arc::make_mut(new.properties.row_security.get_or_insert_default()).policies.retain(|_, policy| {
                policy.roles.retain(|role| !roles.contains(role));
                !policy.roles.is_empty()
            });
            self.record_needs(new);
        }
    }

    /// The definitions of the table whose policies hold here, each with the role that reads or changes it. Those are the
    /// newest one and, if that is another, the snapshot's with the snapshot's memberships: see `access::check`.
    fn policing<'t>(&self, table: &'t Table) -> Vec<(Cow<'t, Table>, Actor)> {
        let Some((own, roles)) = self.schema.identity().map(|it| &it.actor).zip(self.schema.roles()) else {
            return Vec::new();
        };
        let newer = self.schema.newer(&Secured::of(table)).and_then(|it| it.table);
        let is_restoring = self.schema.is_being_restored() && own.owns(&table.properties.acl());
        if is_restoring || self.moves_rows || newer.is_none() && table.properties.row_security.is_none() {
            return Vec::new();
        }
        // A partition is only another name for its parent's rows.
        let view = self.open_views.iter().rfind(|view| view.properties.partition_bound.is_none());
        let (owner, newest_owner) = view.map(|view| self.owners_of(view)).unzip();
        let acting = |owner: Option<RoleId>| owner.map_or_else(|| own.clone(), |id| own.other(id));
        let seen =
            (newer.is_some() || owner != newest_owner).then(|| (Cow::Borrowed(table), acting(owner).among(roles)));
        let newest = (newer.map_or(Cow::Borrowed(table), |it| Cow::Owned(Table::clone(&it))), acting(newest_owner));
        seen.into_iter().chain([newest]).filter(|(table, actor)| table.restricts(actor)).collect()
    }

    pub fn is_policed(&self, table: &Table) -> bool {
        !self.policing(table).is_empty()
    }

    /// The rows that the role may see. Each of `columns` comes with its position in the table.
    pub fn visible_rows(&mut self, table: Arc<Table>, alias: String, columns: Vec<(usize, Column)>) -> Result<Logical> {
        if !self.reads_rows() || !self.is_policed(&table) {
            return Ok(Logical::Scan { source: Source::Table(table), alias, columns });
        }
        let row = self.row_of(&table, &alias);
        let is_visible = self.policies_allow(&table, &row, Privileges::SELECT, false)?;
        let scanned = table.visible().map(|(at, _)| (at, row[at])).collect();
        let scan = Logical::Scan { source: Source::Table(table), alias, columns: scanned };
        self.masked(scan, is_visible, columns.into_iter().map(|(at, own)| (own, row[at])).collect())
    }

    /// Whether the policies for a kind of statement let the role have `row`. For a new row, WITH CHECK counts.
    pub fn policies_allow(&mut self, table: &Table, row: &[Column], command: Privileges, is_new: bool) -> Result<Expr> {
        if self.environment.refuses_policies {
            return Err(denied(format!(
                "query would be affected by row-level security policy for table \"{}\"",
                table.name
            )));
        }
        let mut restrictive = Vec::new();
        for (definition, actor) in self.policing(table) {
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
        Ok(tree::map(tree::filter(plan, [is_visible]), masks))
    }

    /// A partition's own policies are never applied. If it has row security, its name is closed instead, unless its parent's
    /// policies hide as much. That goes for the snapshot and for the newest catalog.
    pub fn check_not_closed(&self, view: &Arc<View>) -> Result<()> {
        let (Some(identity), Some(Partition { parent, .. })) =
            (self.schema.identity(), self.as_partition(view.clone()))
        else {
            return Ok(());
        };
        let owner = self.open_views.last().map(|above| identity.actor.other(self.owners_of(above).1));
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
        match is_closed && self.reads_rows() && !self.moves_rows {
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
    fn reads_rows(&self) -> bool {
        self.defined_view.is_none() && self.respellings.is_none() && !self.is_outlining
    }

    /// For what would reach the table's rows past its policies.
    pub fn check_unrestricted(&self, table: &Table, action: &str) -> Result<()> {
        match self.is_policed(table) {
            false => Ok(()),
            true => Err(Error::unsupported(format!("{action} table \"{}\" under its row policies", table.name))),
        }
    }
}

/// A partition, as the table that its own policies are about.
pub fn as_table(partition: &View) -> Table {
    let (name, columns) = (partition.name.clone(), partition.columns.clone());
    let table = Table::new(Default::default(), name, columns, model::Distribution::Replicated);
    Table { properties: partition.properties.clone(), ..table }
}

/// The row security of a partition that becomes `table`. Its own counts, unless only its parent's is enabled.
pub fn kept_when_detached(table: &Table, Partition { view, parent, .. }: &Partition) -> Option<Arc<RowSecurity>> {
    let both = view.properties.row_security.clone().into_iter().chain(policies_for(table, parent));
    both.min_by_key(|security| !security.is_enabled)
}

/// The policies of `parent`, for a table with its columns in other places.
pub fn policies_for(table: &Table, parent: &Table) -> Option<Arc<RowSecurity>> {
    let mut security = parent.properties.row_security.as_deref()?.clone();
    for condition in security.policies.values_mut().flat_map(|it| it.using.iter_mut().chain(&mut it.with_check)) {
        condition.columns =
            condition.columns.iter().filter_map(|&at| table.position(&parent.columns[at].name)).collect();
    }
    Some(Arc::new(security))
}

/// Whether `parent` has the policies of its `partition`, for the same roles, and none that show more.
fn hides_as_much(parent: &Table, partition: &Table) -> bool {
    partition.properties.row_security.as_ref().zip(policies_for(partition, parent)).is_some_and(|(own, theirs)| {
        theirs.is_enabled
            && (theirs.is_forced || !own.is_forced && partition.properties.acl().owner == parent.properties.acl().owner)
            && theirs.policies.iter().all(|(name, it)| !it.is_permissive || own.policies.contains_key(name))
            && own.policies.iter().all(|(name, it)| theirs.policies.get(name) == Some(it))
    })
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
    let old_columns = super::partitions::positions_in_parent(old).into_iter().zip(old.columns.iter().cloned());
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

fn is_changed(column: usize, old: &Table, new: &Table) -> bool {
    let [old, new] = [old, new].map(|table| table.columns.get(column).map(|it| (&it.name, it.ty)));
    old != new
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
