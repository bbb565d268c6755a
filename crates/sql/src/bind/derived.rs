//! CREATE DERIVED TABLE. Whether its query can be kept up is for the planner to say.

use itertools::Itertools;
use model::{Distribution, Error, Result, SqlState};

use super::{Binder, fail};
use crate::{
    DerivedCommand, NewDerived,
    parse::{DerivedSyntax, Distributed},
};

impl Binder<'_> {
    pub fn derived_command(&mut self, syntax: &DerivedSyntax) -> Result<DerivedCommand> {
        let (name, query, layout) = match syntax {
            DerivedSyntax::Create { name, query, layout } => (name.clone(), query, layout),
            DerivedSyntax::Other(command) => return Ok(command.clone()),
        };
        let rows = self.query(query)?;
        let (query, names) = self.finish(rows)?;
        let position = |name: &String| match names.iter().positions(|own| own == name).at_most_one() {
            Ok(Some(position)) => Ok(position),
            Ok(None) => fail(SqlState::UNDEFINED_COLUMN, format!("column \"{name}\" does not exist")),
            Err(_) => fail(SqlState::AMBIGUOUS_COLUMN, format!("column reference \"{name}\" is ambiguous")),
        };
        let positions = |listed: &[String]| listed.iter().unique().map(position).collect::<Result<Vec<_>>>();
        let distribution = match &layout.distributed {
            Distributed::Unsaid => None,
            Distributed::By(key) => Some(Distribution::Hashed(positions(key)?)),
            Distributed::Replicated => Some(Distribution::Replicated),
            Distributed::Randomly => return Err(Error::unsupported("a derived table that is DISTRIBUTED RANDOMLY")),
        };
        let order = positions(&layout.cluster_by)?;
        Ok(DerivedCommand::Create(Box::new(NewDerived { name, query, distribution, order })))
    }
}
