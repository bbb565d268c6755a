//! What the name of a table or a view means: by its schema, by the search path, or by the view that it stands in.

use std::{borrow::Cow, sync::Arc};

use itertools::Itertools;
use model::{
    Error, FullName, Properties, Result, SYSTEM_SCHEMAS, SqlState, Table, TableColumn, View, ViewSource,
    dependencies::Mention,
    temporary::{ALIAS, is_temporary},
};

use super::{Resolver, fail};
use crate::{
    SystemTable,
    parse::{Name, RelationKind},
    pg_catalog,
};

type LookUp<'l, R> = &'l dyn Fn(&R, &Name) -> Option<(FullName, Named)>;

pub enum Named {
    Table(Arc<Table>),
    View(Arc<View>),
    System(SystemTable),
    Catalog(&'static pg_catalog::Relation),
}

impl Named {
    fn id(&self) -> Option<model::TableId> {
        match self {
            Self::Table(table) => Some(table.origin),
            Self::View(view) => view.id,
            Self::System(_) | Self::Catalog(_) => None,
        }
    }

    pub fn columns(&self) -> &[TableColumn] {
        match self {
            Self::Table(table) => &table.columns,
            Self::View(view) => &view.columns,
            Self::System(table) => &table.columns,
            Self::Catalog(relation) => relation.table_columns(),
        }
    }

    /// With their positions.
    pub fn visible_columns(&self) -> Vec<(usize, &TableColumn)> {
        match self {
            Self::Table(table) => table.visible().collect(),
            other => other.columns().iter().enumerate().collect(),
        }
    }

    pub fn properties(&self) -> Cow<'_, Properties> {
        match self {
            Self::Table(table) => Cow::Borrowed(&table.properties),
            Self::View(view) => Cow::Borrowed(&view.properties),
            Self::System(_) | Self::Catalog(_) => Cow::default(),
        }
    }
}

impl Named {
    pub fn check_kind(&self, name: &Name, kind: RelationKind) -> Result<()> {
        use model::RelationKind as Stored;
        let stored = match self {
            Self::Table(table) => table.kind(),
            Self::View(view) => view.kind(),
            Self::System(_) | Self::Catalog(_) => Stored::View,
        };
        let own = match stored {
            Stored::Table | Stored::Partitioned | Stored::Partition => RelationKind::Table,
            // No name of a relation finds a function.
            Stored::View | Stored::Function => RelationKind::View,
            Stored::Materialized => RelationKind::Materialized,
            Stored::Sequence => RelationKind::Sequence,
            Stored::Type => RelationKind::Type,
        };
        if own == kind {
            Ok(())
        } else {
            fail(SqlState::WRONG_OBJECT_TYPE, format!("\"{name}\" is not a {}", kind.name()))
        }
    }
}

impl Resolver<'_> {
    pub fn look_up(&self, name: &Name) -> Option<(FullName, Named)> {
        self.check_database(name).ok()?;
        let (schemas, full) = (self.schemas_for(name), |schema: &&str| FullName::new(schema, &name.name));
        let (at, named) = schemas.iter().enumerate().find_map(|(at, schema)| Some((at, self.find(&full(schema))?)))?;
        if schemas[..at].iter().any(|it| !is_temporary(it) && !SYSTEM_SCHEMAS.contains(it)) {
            self.rests_on_names.set(true);
        }
        // A key or a column's sequence hides the relations of its name in later schemas.
        let can_be_hidden = self.schema.records_needs() && named.properties().labels.is_none();
        let is_hidden = can_be_hidden && schemas[..at].iter().any(|schema| self.names_a_part(&full(schema)));
        (!is_hidden).then(|| (full(&schemas[at]), named))
    }

    /// The one database goes by whatever name the client connected to. A view is read, and restored, under other names.
    pub fn is_our_database(&self, name: &str) -> bool {
        name == self.database || self.defined_view.is_some() || !self.open_views.is_empty()
    }

    /// Fails unless the name is in this database, and in a schema that the role may use.
    pub fn check_database(&self, name: &Name) -> Result<()> {
        match name.database.as_ref().is_none_or(|database| self.is_our_database(database)) {
            true => self.check_usage(name),
            false => Err(Error::unsupported(format!("naming another database, as in {name},"))),
        }
    }

    pub fn find(&self, name: &FullName) -> Option<Named> {
        // A definition may have to be read from disk, and a statement can name thousands.
        model::interrupt::poll();
        if name.is_system() {
            let of_cluster = || self.schema.system_table(name).map(Named::System);
            return pg_catalog::relation(name).map(Named::Catalog).or_else(of_cluster);
        }
        let view = || self.schema.view(name).filter(|view| !view.is_function()).map(Named::View);
        let found = self.schema.table(name).map(Named::Table).or_else(view);
        if matches!(&found, Some(Named::Table(table)) if table.properties.partitioned.is_some()) {
            self.has_found_partitioned.set(true);
        }
        found.inspect(|named| self.note_enums(named.columns()))
    }

    /// For an item of FROM: what it is, and how this text knows it.
    pub fn source(&mut self, name: &Name) -> Result<(ViewSource, Named)> {
        self.source_by(name, &Self::look_up)
    }

    pub(super) fn source_by(&mut self, name: &Name, look_up: LookUp<Self>) -> Result<(ViewSource, Named)> {
        self.check_database(name)?;
        if self.is_in_catalog_view {
            let full = FullName::new("pg_catalog", &name.name);
            let named = self.find(&full).ok_or_else(|| no_such_relation(name))?;
            let columns = named.columns().iter().map(|column| column.name.clone()).collect();
            return Ok((ViewSource { name: full, is_qualified: false, table: None, columns }, named));
        }
        if let Some(view) = self.open_views.last() {
            let found =
                view.sources_as_written().find(|(written, source)| is_written(name, written, source.is_qualified));
            let found = found.and_then(|(written, source)| Some((source.called(written), self.bound_to(source)?)));
            return found.ok_or_else(|| no_such_relation(name));
        }
        // Functions of several schemas may go by one name.
        let listed = self.listed_sources.iter().filter(|it| is_written(name, &it.name, it.is_qualified));
        let listed = listed.find_or_first(|it| look_up(self, &it.meant).is_some());
        // A backup lists a view's sources unless they are in `public`, even if the catalog has one of that name.
        let is_in_public = self.defined_view.is_some()
            && self.schema.is_being_restored()
            && name.schema.is_none()
            && self.look_up(name).is_some_and(|(full, _)| full.is_system())
            && self.find(&FullName::public(&name.name)).is_some();
        let in_public = is_in_public.then(|| Name { schema: Some(model::PUBLIC.into()), ..name.clone() });
        let meant = listed.map(|listed| &listed.meant).or(in_public.as_ref()).unwrap_or(name);
        let (full, named) = look_up(self, meant).ok_or_else(|| no_such_relation(meant))?;
        // PostgreSQL would make the view temporary too.
        if self.defined_view.as_ref().is_some_and(|(own, _)| !is_temporary(&own.schema)) && is_temporary(&full.schema) {
            return Err(
                Error::unsupported("a view that reads a temporary table").with_hint("Make the view TEMPORARY too.")
            );
        }
        let mut source = ViewSource {
            name: full,
            is_qualified: name.schema.is_some(),
            table: named.id(),
            columns: named.columns().iter().map(|column| column.name.clone()).collect(),
        };
        if let Some(listed) = listed {
            let visible = named.visible_columns();
            // The views in `shardline` are never renamed.
            if listed.columns.len() > visible.len() || (source.name.is_system() && listed.name != source.name) {
                return fail(SqlState::INVALID_OBJECT_DEFINITION, format!("{name} cannot stand for {meant}"));
            }
            source.name = listed.name.clone();
            visible.iter().zip(&listed.columns).for_each(|((at, _), name)| source.columns[*at].clone_from(name));
            source.columns.truncate(visible.get(listed.columns.len()).map_or(usize::MAX, |(unlisted, _)| *unlisted));
        }
        if let Some((_, sources)) = self.defined_view.as_mut().filter(|(_, sources)| !sources.contains(&source)) {
            sources.push(source.clone());
        }
        Ok((source, named))
    }

    pub fn bound_to(&self, source: &ViewSource) -> Option<Named> {
        match source.table {
            Some(id) => {
                let table = self.schema.table_by_origin(id).map(Named::Table);
                table
                    .or_else(|| self.schema.view_by_id(id).map(Named::View))
                    .inspect(|it| self.note_enums(it.columns()))
            }
            None => self.find(&source.name).or_else(|| self.find_function(&source.name).map(Named::View)),
        }
    }

    /// A table that is to be changed.
    pub fn table(&self, name: &Name) -> Result<Arc<Table>> {
        let table = self.stored_relation(name)?;
        match table.properties.materialized.is_some() && !self.schema.is_being_restored() {
            true => cannot_change(&table),
            false => Ok(table),
        }
    }

    /// A table or a materialized view.
    pub fn stored_relation(&self, name: &Name) -> Result<Arc<Table>> {
        self.check_database(name)?;
        name.schema.iter().try_for_each(|schema| self.check_schema(schema))?;
        match self.look_up(name) {
            Some((_, Named::Table(table))) if !table.properties.is_of_table() => {
                fail(SqlState::WRONG_OBJECT_TYPE, format!("\"{name}\" is not a table"))
            }
            Some((_, Named::Table(table))) => Ok(table),
            Some((_, Named::View(view))) if view.properties.partition_bound.is_some() => {
                Err(only_of_parent(&name.name))
            }
            Some((_, Named::View(_))) => Err(Error::unsupported(format!("changing the view \"{name}\""))),
            Some((full, Named::System(_) | Named::Catalog(_))) => permission_denied(&full.schema),
            None => Err(no_such_relation(name)),
        }
    }

    /// Where a new table or view goes.
    pub fn new_name(&self, name: &Name) -> Result<FullName> {
        // To create takes no USAGE on the schema.
        self.check_database(&Name { schema: None, ..name.clone() })?;
        let Some(schema) = name.schema.as_ref().or(self.search_path.first()) else {
            return fail(SqlState::INVALID_SCHEMA_NAME, "no schema has been selected to create in");
        };
        self.check_schema(schema)?;
        Ok(FullName::new(self.resolve_schema(schema), &name.name))
    }

    /// Fails unless the schema exists, and is the users' to change.
    pub fn check_schema(&self, name: &str) -> Result<()> {
        match name == ALIAS || self.schema.has_schema(name) {
            true => Ok(()),
            false if SYSTEM_SCHEMAS.contains(&name) => permission_denied(name),
            false => fail(SqlState::INVALID_SCHEMA_NAME, format!("schema \"{name}\" does not exist")),
        }
    }

    pub fn named_tables(
        &self,
        names: &[Name],
        find: fn(&Self, &Name) -> Result<Arc<Table>>,
    ) -> Result<Vec<Arc<Table>>> {
        names.iter().map(|name| find(self, name)).process_results(|tables| tables.unique_by(|it| it.id).collect())
    }

    /// The tables that have a key, a hint or a column's sequence of this name. Only earlier releases let there be several.
    pub fn tables_with_part(&self, name: &FullName) -> impl Iterator<Item = Arc<Table>> {
        (!name.is_system()).then(|| self.schema.tables_mentioning(Mention::Part(name.clone()))).into_iter().flatten()
    }

    /// Whether a key or a column's sequence has the name.
    pub fn names_a_part(&self, name: &FullName) -> bool {
        self.tables_with_part(name).any(|table| table.relation_parts().contains(&name.name))
    }
}

/// Whether `name` is how a text has written the source `full`.
pub(super) fn is_written(name: &Name, full: &FullName, is_qualified: bool) -> bool {
    // A view reads no temporary schema but its own.
    let is_same = |schema: &String| *schema == full.schema || schema == ALIAS && is_temporary(&full.schema);
    full.name == name.name && name.schema.as_ref().map_or(!is_qualified, |it| is_qualified && is_same(it))
}

pub fn only_of_parent(partition: &str) -> Error {
    Error::unsupported(format!("this statement on the partition \"{partition}\""))
        .with_hint("A partition has only what its parent has. Name the parent.")
}

pub fn permission_denied<T>(schema: &str) -> Result<T> {
    fail(SqlState::INSUFFICIENT_PRIVILEGE, format!("permission denied for schema {schema}"))
}

pub fn no_such_relation(name: &Name) -> Error {
    Error::new(SqlState::UNDEFINED_TABLE, format!("relation \"{name}\" does not exist"))
}

pub fn cannot_change<T>(table: &Table) -> Result<T> {
    fail(SqlState::WRONG_OBJECT_TYPE, format!("cannot change materialized view \"{}\"", table.name))
}
