//! A materialized view is a table and a view of one name. Statements find the table, which has the rows and the grants. The
//! view has the query, and so depends on what that reads as any view does.

use std::sync::Arc;

use model::{Error, Materialized, Result, SqlState, Table, View};

use super::{DefinitionBinder, fail, refuse};
use crate::{
    Statement,
    bind::{resolve::cannot_change, write::WriteBinder},
    parse::{Action, Contents, Insert, MaterializedDefinition, Name, Overriding, RelationKind, Source, Syntax},
    rights::Secured,
};

impl DefinitionBinder<'_, '_> {
    pub fn create_materialized(&mut self, definition: &MaterializedDefinition) -> Result<Statement> {
        let MaterializedDefinition { view: written, if_not_exists, with_data, layout } = definition;
        let Statement::CreateView { mut view, .. } = self.create_view(written)? else {
            unreachable!("it makes a view")
        };
        self.resolver().check_permanent_schema(&view.name.schema, "a materialized view in")?;
        Arc::make_mut(&mut view).properties.materialized = Some(Materialized::Query);
        let Some(layout) = layout else { return self.adopt_table(view, *with_data) };
        let contents =
            Contents::Query { names: written.columns.clone(), query: written.query.clone(), with_data: true };
        let mut create = self.create_table(view.name.clone(), false, &contents, layout, None)?;
        self.check_same_for_all()?;
        if let Statement::CreateTable { table, query, .. } = &mut create {
            table.properties.materialized = Some(Materialized::Rows { is_populated: *with_data });
            if query.take_if(|_| !with_data).is_some() {
                self.queries.reads.forget_rows();
                self.queries.resolver.needs.take();
            }
        }
        let is_due = !if_not_exists || self.resolver().find(&view.name).is_none();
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
        self.resolver()
            .look_up(name)
            .iter()
            .try_for_each(|(_, named)| named.check_kind(name, RelationKind::Materialized))?;
        let table = self.resolver().stored_relation(name)?;
        self.resolver().need(&table, None);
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
        self.queries.environment.role = owner.map(|role| role.name.clone());
        let insert = self.queries.within_view(view, |binder, query| {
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
            WriteBinder::new(binder).insert_into(table.clone(), &insert)
        })?;
        let is_itself = |need: &crate::rights::Need| {
            need.privileges == Some(model::acl::Privileges::SELECT) && need.object == Secured::Table(table.origin)
        };
        refuse(&[(self.resolver().needs.borrow().iter().any(is_itself), "a materialized view that reads itself")])?;
        self.check_same_for_all().map(|()| insert)
    }

    /// Those views and files are read with the rights of whoever refreshes, who may see more than the owner.
    fn check_same_for_all(&self) -> Result<()> {
        refuse(&[(
            self.queries.reads.reads_as_caller,
            "a materialized view of files or of a view in the schema shardline",
        )])
    }

    pub fn alter_materialized(&mut self, syntax: &Syntax) -> Result<Statement> {
        let Syntax::AlterTable { name, if_exists, actions, .. } = syntax else {
            return Err(Error::unsupported("this form of ALTER MATERIALIZED VIEW"));
        };
        self.resolver()
            .look_up(name)
            .iter()
            .try_for_each(|(_, named)| named.check_kind(name, RelationKind::Materialized))?;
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

fn marking(old: Arc<Table>, is_populated: bool) -> Statement {
    let mut new = Table::clone(&old);
    new.properties.materialized = Some(Materialized::Rows { is_populated });
    Statement::Annotate { tag: "", tables: vec![(old, new)] }
}
