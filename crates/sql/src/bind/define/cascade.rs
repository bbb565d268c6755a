//! What must go or change when something is dropped: a relation, a type, or a part of a table.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use itertools::Itertools;
use model::{
    Error, Formula, FullName, Result, SqlState, Table, TableId, View,
    dependencies::{Dependent, Mention, Needed, Reference},
    interrupt,
    policy::RowSecurity,
};

use super::DefinitionBinder;
use crate::{
    Dependents,
    bind::{
        constants::{self, Text},
        resolve::as_table,
    },
};

/// What a statement, or one action of an ALTER TABLE, takes away.
#[derive(Default)]
pub struct Removal {
    /// As an error names it.
    pub what: String,
    pub cascades: bool,
    /// By origin: each table as it was, and what is left of it.
    pub tables: BTreeMap<TableId, (Arc<Table>, Option<Table>)>,
    pub views: Vec<FullName>,
    /// Those that use a column which goes.
    pub readers: Vec<FullName>,
    pub takes_a_type: bool,
    /// Another relation takes the place of the one that goes, as in an ATTACH, and so its constants.
    pub keeps_names: bool,
    /// Of the relations that go, as far as that is known yet.
    pub names: BTreeSet<FullName>,
}

impl Removal {
    pub fn of(what: String, cascades: bool, tables: &[Arc<Table>], views: Vec<FullName>) -> Self {
        let takes_a_type = tables.iter().any(|table| table.properties.labels.is_some());
        let tables = tables.iter().map(|table| (table.origin, (table.clone(), None))).collect();
        Self { what, cascades, tables, views, takes_a_type, ..Self::default() }
    }

    fn takes(&self, needed: &Needed) -> bool {
        self.tables.get(&needed.origin()).is_some_and(|(old, new)| needed.is_lost(old, new.as_ref()))
    }

    fn note_names(&mut self, names: impl IntoIterator<Item = FullName>) {
        let is_lost = !self.keeps_names;
        self.names.extend(names.into_iter().filter(|_| is_lost));
    }

    fn allow(&self, dependent: impl std::fmt::Display) -> Result<()> {
        if self.cascades { Ok(()) } else { Err(depended_on(&self.what, dependent)) }
    }
}

impl DefinitionBinder<'_, '_> {
    /// Fails if anything else needs what is removed, or with CASCADE adds that to `dependents`. Where it is a part of one of
    /// the removal's own tables, it is taken from what is left of that.
    pub fn cascade(&self, removal: &mut Removal, dependents: &mut Dependents) -> Result<()> {
        let owned = removal.tables.values().flat_map(|(old, new)| {
            let stays = |origin: &TableId| new.iter().any(|new| new.properties.owned_sequences.contains_key(origin));
            old.properties.owned_sequences.keys().filter(move |origin| !stays(origin))
        });
        let owned = owned.unique().filter(|origin| !removal.tables.contains_key(origin));
        for sequence in owned.filter_map(|&origin| self.schema.table_by_origin(origin)).collect_vec() {
            removal.tables.insert(sequence.origin, (sequence.clone(), None));
            dependents.sequences.push(sequence);
        }
        let left = |new: &Option<Table>| new.as_ref().map(Table::relation_names).unwrap_or_default();
        let names = removal.tables.values().flat_map(|(old, new)| &old.relation_names() - &left(new));
        removal.note_names(names.chain(removal.views.clone()).collect_vec());
        self.cascade_to_views(removal, &mut dependents.views)?;
        self.check_policies_of_partitions(removal, &dependents.views)?;
        let mut users = BTreeSet::from_iter(removal.tables.keys().copied());
        if self.schema.records_needs() {
            let others =
                removal.tables.keys().flat_map(|&origin| self.schema.tables_mentioning(Mention::Other(origin)));
            users.extend(others.map(|user| user.origin));
        }
        if !removal.names.is_empty() {
            users.extend(self.schema.tables_with_constants().map(|table| table.origin));
        }
        // An older cluster has no index, and the index lacks the types that older definitions name in their texts.
        if !self.schema.records_needs() || removal.takes_a_type {
            users.extend(self.schema.tables().inspect(|_| interrupt::poll()).map(|table| table.origin));
        }
        for origin in users {
            interrupt::poll();
            if let Some((old, left)) = removal.tables.get(&origin) {
                if let Some(new) = left.as_ref().map_or(Ok(None), |left| self.without_dependents(left, removal))? {
                    removal.tables.insert(origin, (old.clone(), Some(new)));
                }
            } else if let Some(old) = self.schema.table_by_origin(origin)
                && !dependents.views.contains(&old.full_name())
                && let Some(new) = self.without_dependents(dependents.latest(&old), removal)?
            {
                dependents.tables.insert(origin, (old, new));
            }
        }
        Ok(())
    }

    /// A partition that stays keeps the policies that it was attached with, and so needs their types and relations.
    fn check_policies_of_partitions(&self, removal: &Removal, dropped: &[FullName]) -> Result<()> {
        let views = self.views_to_test(removal, removal.takes_a_type, BTreeSet::new());
        let stays = |view: &Arc<View>| !removal.views.contains(&view.name) && !dropped.contains(&view.name);
        for view in views.filter(|it| it.properties.row_security.is_some() && stays(it)) {
            if self.without_dependents(&as_table(&view), removal)?.is_some() {
                return Err(Error::unsupported("dropping what a partition's own policy needs")
                    .with_hint(format!("Drop that policy of {} first.", view.name)));
            }
        }
        Ok(())
    }

    /// Adds the views, materialized or not, that need what goes, directly or not. Each comes after something that it reads.
    fn cascade_to_views(&self, removal: &mut Removal, views: &mut Vec<FullName>) -> Result<()> {
        let dropped = || removal.tables.values().filter(|(_, new)| new.is_none()).map(|(old, _)| old);
        let offered = removal.tables.values().map(|(old, _)| Needed::by_views(old));
        let mut lost: BTreeSet<_> = offered.filter(|needed| removal.takes(needed)).collect();
        let mut gone: BTreeSet<_> = dropped().map(|table| table.full_name()).collect();
        gone.extend(removal.views.iter().chain(&*views).cloned());
        let mut read = BTreeSet::from_iter(dropped().map(|table| Reference::Id(table.origin)));
        read.extend(removal.views.iter().filter_map(|name| self.read_as(name)));
        // A view may also need a column or a key of a table that stays.
        let mut sought = &read | &removal.tables.keys().copied().map(Reference::Id).collect();
        while !sought.is_empty() {
            let depends = |view: &Arc<View>| {
                view.sources.iter().any(|source| read.contains(&source.reference()))
                    || removal.readers.contains(&view.name)
                    || self.view_needs_any(view, &lost)
                    || view.parent().is_none() && !constants::in_view(view).is_disjoint(&removal.names)
            };
            let takes_a_type = matches!(lost.first(), Some(Needed::Type(_)));
            let others = self.views_to_test(removal, takes_a_type, sought).filter(|view| !gone.contains(&view.name));
            // Another session's temporary view cannot be found again by its name.
            let found =
                |view: Arc<View>| (view.name.clone(), self.read_as(&view.name).unwrap_or_else(|| view.reference()));
            let (more, references): (Vec<_>, _) = others.filter(depends).map(found).unzip();
            more.iter().try_for_each(|name| removal.allow(name))?;
            read = references;
            sought = read.clone();
            gone.extend(more.iter().cloned());
            removal.note_names(more.iter().cloned());
            lost.clear();
            views.extend(more);
        }
        Ok(())
    }

    /// Those that have one of the references, or may name what goes. No index knows the types that texts name.
    fn views_to_test(
        &self,
        removal: &Removal,
        takes_a_type: bool,
        mut references: BTreeSet<Reference>,
    ) -> Box<dyn Iterator<Item = Arc<View>> + '_> {
        references.extend((!removal.names.is_empty()).then_some(Reference::Constant));
        match takes_a_type {
            true => Box::new(self.schema.views_of_all_sessions().inspect(|_| interrupt::poll())),
            false => self.schema.views_referring(references),
        }
    }

    /// What the readers of a view refer to. For a materialized one, that is its table.
    fn read_as(&self, name: &FullName) -> Option<Reference> {
        interrupt::poll();
        let rows = self.schema.table(name).map(|rows| Reference::Id(rows.origin));
        rows.or_else(|| Some(self.schema.view(name)?.reference()))
    }

    /// None if the table needs nothing that goes.
    fn without_dependents(&self, table: &Table, removal: &Removal) -> Result<Option<Table>> {
        let (name, mut new) = (table.full_name(), table.clone());
        let properties = &mut new.properties;
        let all = if removal.takes_a_type { self.dependencies_of(table) } else { table.dependencies().collect() };
        let needing = all.into_iter().filter(|(_, needed)| removal.takes(needed)).map(|it| it.0);
        let names_one = |(_, formula): &(_, &Formula)| {
            Text::Formula(&formula.sql, &table.schema).relations().any(|name| removal.names.contains(&name))
        };
        for dependent in needing.chain(table.properties.formulas().filter(names_one).map(|it| it.0)) {
            match dependent {
                Dependent::Column(_) => {
                    removal.allow(&name).map_err(|error| error.with_hint("Drop its columns of that type first."))?;
                    return Err(Error::unsupported("dropping a type together with the columns that have it")
                        .with_detail(format!("{name} has such a column.")));
                }
                Dependent::Default(at) => {
                    removal.allow(format!("The default of column {} of {name}", table.columns[at].name))?;
                    properties.defaults.remove(&at);
                    properties.drawn_from.remove(&at);
                }
                Dependent::Check(own) | Dependent::ForeignKey(own) => {
                    removal.allow(format!("Constraint {own} of {name}"))?;
                    properties.checks.remove(&own);
                    properties.foreign_keys.remove(&own);
                }
                Dependent::Policy(own) => {
                    removal.allow(format!("Policy {own} of {name}"))?;
                    Arc::make_mut(properties.row_security.get_or_insert_default()).policies.remove(&own);
                    properties.row_security.take_if(|security| **security == RowSecurity::default());
                }
            }
        }
        properties.needs.retain(|needed| !removal.takes(needed));
        Ok((new != *table).then_some(new))
    }
}

pub fn depended_on(what: &str, dependent: impl std::fmt::Display) -> Error {
    let message = format!("cannot drop {what} because other objects depend on it");
    Error::new(SqlState::DEPENDENT_OBJECTS_STILL_EXIST, message)
        .with_detail(format!("{dependent} depends on it."))
        .with_hint("Use DROP ... CASCADE to drop the dependent objects too.")
}

#[cfg(test)]
mod tests {
    use expression::Environment;

    use super::*;
    use crate::{MemorySchema, Parameters, Schema, SystemTable};

    /// Definitions that record no needs, in a cluster whose new ones do.
    struct Upgraded(MemorySchema);

    impl Schema for Upgraded {
        fn records_needs(&self) -> bool {
            true
        }

        fn has_schema(&self, name: &str) -> bool {
            self.0.has_schema(name)
        }

        fn tables(&self) -> Box<dyn Iterator<Item = Arc<Table>> + '_> {
            self.0.tables()
        }

        fn views(&self) -> Box<dyn Iterator<Item = Arc<View>> + '_> {
            self.0.views()
        }

        fn system_table(&self, _: &FullName) -> Option<SystemTable> {
            None
        }
    }

    #[test]
    fn older_definitions_keep_what_their_texts_need() {
        let environment = Environment::default();
        let keyed = "CREATE TABLE t (id integer PRIMARY KEY, s text); CREATE VIEW v AS SELECT s FROM t GROUP BY id";
        for (definitions, drop) in [
            ("CREATE TABLE t (s text CHECK (s::e = 'a'))", "DROP TYPE e"),
            ("CREATE VIEW v AS SELECT 'a'::e::text", "DROP TYPE e"),
            (keyed, "ALTER TABLE t DROP CONSTRAINT t_pkey"),
        ] {
            let old = MemorySchema::new(&format!("CREATE TYPE e AS ENUM ('a'); {definitions}"), &environment).unwrap();
            let bound = crate::bind(&crate::parse(drop).unwrap()[0], &Upgraded(old), &environment, Parameters::NONE);
            assert_eq!(
                bound.err().map(|error| error.state),
                Some(SqlState::DEPENDENT_OBJECTS_STILL_EXIST),
                "{definitions}"
            );
        }
    }
}
