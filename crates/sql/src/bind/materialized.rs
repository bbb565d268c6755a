//! A materialized view is a table and a view of one name. Statements find the table, which has the rows and the grants. The
//! view has the query, and so depends on what that reads as any view does.

use std::sync::Arc;

use model::{Error, Materialized, Result, SqlState, Table, View};

use super::{Binder, fail, refuse, relations::Named};
use crate::{
    Statement,
    parse::{Action, Contents, Insert, MaterializedDefinition, Name, Overriding, RelationKind, Source, Syntax},
    rights::Secured,
};

#[derive(Default)]
pub struct State {
    /// One that the statement reads, and that has no rows yet.
    unpopulated: Option<String>,
    /// Whether the statement reads files or a view in `shardline`.
    reads_as_caller: bool,
}

impl Named {
    pub fn check_kind(&self, name: &Name, kind: RelationKind) -> Result<()> {
        let own = match self {
            Self::Table(table) if table.properties.materialized.is_some() => RelationKind::Materialized,
            Self::Table(table) if table.properties.is_sequence => RelationKind::Sequence,
            Self::Table(table) if table.properties.labels.is_some() => RelationKind::Type,
            Self::Table(_) => RelationKind::Table,
            Self::View(view) if view.properties.partition_bound.is_some() => RelationKind::Table,
            Self::View(_) | Self::System(_) | Self::Catalog(_) => RelationKind::View,
        };
        if own == kind {
            Ok(())
        } else {
            fail(SqlState::WRONG_OBJECT_TYPE, format!("\"{name}\" is not a {}", kind.name()))
        }
    }
}

impl Binder<'_> {
    pub fn create_materialized(&mut self, definition: &MaterializedDefinition) -> Result<Statement> {
        let MaterializedDefinition { view: written, if_not_exists, with_data, layout } = definition;
        let Statement::CreateView { mut view, .. } = self.create_view(written)? else {
            unreachable!("it makes a view")
        };
        Arc::make_mut(&mut view).properties.materialized = Some(Materialized::Query);
        let Some(layout) = layout else { return self.adopt_table(view, *with_data) };
        let contents =
            Contents::Query { names: written.columns.clone(), query: written.query.clone(), with_data: true };
        let mut create = self.create_table(view.name.clone(), false, &contents, layout, None)?;
        self.check_same_for_all()?;
        if let Statement::CreateTable { table, query, .. } = &mut create {
            table.properties.materialized = Some(Materialized::Rows { is_populated: *with_data });
            if query.take_if(|_| !with_data).is_some() {
                (self.materialized, self.rights) = Default::default();
            }
        }
        let is_due = !if_not_exists || self.find(&view.name).is_none();
        let steps = if is_due { vec![create, Statement::CreateView { view, or_replace: false }] } else { Vec::new() };
        self.in_steps("CREATE MATERIALIZED VIEW", steps)
    }

    fn adopt_table(&self, view: Arc<View>, is_populated: bool) -> Result<Statement> {
        refuse(&[(!self.schema.is_being_restored(), "PREBUILT outside a restore")])?;
        let Some(table) = self.schema.table(&view.name) else {
            return fail(SqlState::UNDEFINED_TABLE, format!("table \"{}\" does not exist", view.name));
        };
        let steps = vec![marking(table, is_populated), Statement::CreateView { view, or_replace: false }];
        self.in_steps("CREATE MATERIALIZED VIEW", steps)
    }

    fn in_steps(&self, tag: &'static str, mut steps: Vec<Statement>) -> Result<Statement> {
        // The view has no owner of its own.
        steps.iter_mut().take(1).try_for_each(|step| self.needs_of(step))?;
        Ok(Statement::Steps { tag, steps })
    }

    /// Readers keep their snapshots, so every refresh is one that PostgreSQL would call concurrent.
    pub fn refresh(&mut self, name: &Name, with_data: bool) -> Result<Statement> {
        self.look_up(name).iter().try_for_each(|(_, named)| named.check_kind(name, RelationKind::Materialized))?;
        let table = self.stored_relation(name)?;
        self.need(&table, None);
        let mut steps = vec![Statement::Truncate { tables: vec![table.clone()], restarts: false }];
        steps.extend(with_data.then(|| self.refill(name, &table)).transpose()?);
        if table.properties.materialized != Some(Materialized::Rows { is_populated: with_data }) {
            steps.push(marking(table, with_data));
        }
        Ok(Statement::Steps { tag: "REFRESH MATERIALIZED VIEW", steps })
    }

    /// The query runs as the owner, whoever asks.
    fn refill(&mut self, name: &Name, table: &Arc<Table>) -> Result<Statement> {
        let view = self.schema.view(&table.full_name());
        let mut view = view.ok_or_else(|| Error::internal("a materialized view has no query"))?;
        Arc::make_mut(&mut view).properties.acl.clone_from(&table.properties.acl);
        let owner = self.schema.roles().and_then(|roles| roles.get(table.properties.acl().owner));
        self.environment.role = owner.map(|role| role.name.clone());
        let insert = self.within_view(view, |binder, query| {
            let (overriding, source, returning) =
                (Overriding::Nothing, Source::Query(Box::new(query.clone())), Vec::new());
            let insert = Insert {
                with: None,
                table: name.clone(),
                alias: None,
                columns: None,
                overriding,
                source,
                on_conflict: None,
                returning,
            };
            binder.insert_into(table.clone(), &insert)
        })?;
        let is_itself = |need: &crate::rights::Need| {
            need.privileges == Some(model::acl::Privileges::SELECT) && need.object == Secured::Table(table.origin)
        };
        refuse(&[(self.rights.needs.borrow().iter().any(is_itself), "a materialized view that reads itself")])?;
        self.check_same_for_all().map(|()| insert)
    }

    /// Those views and files are read with the rights of whoever refreshes, who may see more than the owner.
    fn check_same_for_all(&self) -> Result<()> {
        refuse(&[(
            self.materialized.reads_as_caller,
            "a materialized view of files or of a view in the schema shardline",
        )])
    }

    pub fn note_source(&mut self, named: &Named) {
        match named {
            Named::System(_) => self.note_read_as_caller(),
            Named::Table(table)
                if table.properties.materialized == Some(Materialized::Rows { is_populated: false }) =>
            {
                self.materialized.unpopulated = Some(table.name.clone())
            }
            _ => {}
        }
    }

    pub fn note_read_as_caller(&mut self) {
        self.materialized.reads_as_caller = true;
    }

    /// For the statement itself. A view may be defined on one that has no rows yet.
    pub fn check_populated(&self) -> Result<()> {
        match self.materialized.unpopulated.as_ref().filter(|_| self.parameters.will_run()) {
            None => Ok(()),
            Some(name) => Err(Error::new(
                SqlState::NOT_IN_PREREQUISITE_STATE,
                format!("materialized view \"{name}\" has not been populated"),
            )
            .with_hint("Use the REFRESH MATERIALIZED VIEW command.")),
        }
    }

    pub fn alter_materialized(&mut self, syntax: &Syntax) -> Result<Statement> {
        let Syntax::AlterTable { name, if_exists, actions, .. } = syntax else {
            return Err(Error::unsupported("this form of ALTER MATERIALIZED VIEW"));
        };
        self.look_up(name).iter().try_for_each(|(_, named)| named.check_kind(name, RelationKind::Materialized))?;
        self.alter_table(RelationKind::Materialized, name, *if_exists, actions)
    }
}

/// Its columns and constraints follow from its query.
pub fn check_actions(table: &Table, actions: &[Action]) -> Result<()> {
    use Action::{ClusterBy, Distribute, Rename, RenameColumn, SetSchema};
    let suits =
        |it: &Action| matches!(it, Rename(_) | RenameColumn { .. } | SetSchema(_) | Distribute(_) | ClusterBy(_));
    match table.properties.materialized.is_none() || actions.iter().all(suits) {
        true => Ok(()),
        false => cannot_change(table),
    }
}

pub fn cannot_change<T>(table: &Table) -> Result<T> {
    fail(SqlState::WRONG_OBJECT_TYPE, format!("cannot change materialized view \"{}\"", table.name))
}

fn marking(old: Arc<Table>, is_populated: bool) -> Statement {
    let mut new = Table::clone(&old);
    new.properties.materialized = Some(Materialized::Rows { is_populated });
    Statement::Annotate { tag: "", tables: vec![(old, new)] }
}
