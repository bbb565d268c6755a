//! CREATE DERIVED TABLE. Whether its query can be kept up is for the planner to say.

use std::sync::Arc;

use expression::Environment;
use itertools::Itertools;
use model::{Distribution, Error, FullName, Result, SqlState, View};

use super::{DefinitionBinder, fail};
use crate::{
    DerivedCommand, NewDerived, Parameters, Schema,
    bind::query::{QueryBinder, literal_clock},
    limits::on_large_stack,
    parse::{DerivedSyntax, Distributed, Syntax, parse},
};

/// Binds `NewDerived::recipe` again. As in a view, its names and quoted times mean what they did when it was written.
pub fn follow_recipe(recipe: &Arc<View>, schema: &dyn Schema) -> Result<NewDerived> {
    let no_recipe = || Error::internal("this is no recipe of a derived table");
    let (parsed, clock) = (parse(&recipe.sql)?, literal_clock(recipe.written.as_ref().ok_or_else(no_recipe)?)?);
    let Some(Syntax::Derived(syntax)) = parsed.first().map(|parsed| parsed.syntax()) else { return Err(no_recipe()) };
    let (now, time_zone) = (clock.now, clock.time_zone);
    let environment = Environment { now, statement_start: now, time_zone, ..Environment::default() };
    on_large_stack(|| {
        let mut binder = QueryBinder::new(schema, &environment, Parameters::NONE);
        binder.resolver.open_views.push(recipe.clone());
        let DerivedCommand::Create(new) = DefinitionBinder::new(&mut binder).derived_command(syntax)? else {
            return Err(no_recipe());
        };
        Ok(NewDerived { recipe: recipe.clone(), ..*new })
    })
}

impl DefinitionBinder<'_, '_> {
    pub fn derived_command(&self, syntax: &DerivedSyntax) -> Result<DerivedCommand> {
        let (name, query, layout, text) = match syntax {
            DerivedSyntax::Create { name, query, layout, text } => (name.clone(), query, layout, text),
            DerivedSyntax::Other(command) => return Ok(command.clone()),
        };
        let (mut binder, full_name) = (self.queries.apart(), FullName::new("shardline", &name));
        (binder.resolver.defined_view, binder.resolver.open_views) =
            (Some((full_name.clone(), Vec::new())), self.resolver().open_views.clone());
        let rows = binder.query(query)?;
        let (query, names) = binder.finish(rows)?;
        let (sources, written) =
            (binder.resolver.defined_view.map(|(_, sources)| sources).unwrap_or_default(), Some(self.queries.clock()));
        let (columns, properties) = Default::default();
        let recipe =
            Arc::new(View { id: None, name: full_name, sql: text.clone(), columns, sources, written, properties });
        let position = |name: &String| match names.iter().positions(|own| own == name).at_most_one() {
            Ok(Some(position)) => Ok(position),
            Ok(None) => fail(SqlState::UNDEFINED_COLUMN, format!("column \"{name}\" does not exist")),
            Err(_) => fail(SqlState::AMBIGUOUS_COLUMN, format!("column reference \"{name}\" is ambiguous")),
        };
        let positions = |listed: &[String]| listed.iter().unique().map(position).collect::<Result<Vec<_>>>();
        let distribution = match &layout.distributed {
            Distributed::Unsaid | Distributed::Implied(_) => None,
            Distributed::By(key) => Some(Distribution::Hashed(positions(key)?)),
            Distributed::Replicated => Some(Distribution::Replicated),
            Distributed::Randomly => return Err(Error::unsupported("a derived table that is DISTRIBUTED RANDOMLY")),
        };
        let order = positions(&layout.cluster_by)?;
        Ok(DerivedCommand::Create(Box::new(NewDerived { name, query, distribution, order, recipe })))
    }
}
