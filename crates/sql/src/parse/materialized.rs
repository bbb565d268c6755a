//! The grammar of materialized views.

use model::Result;

use super::{Layout, Syntax, ViewDefinition, reader::Reader};

#[derive(Debug)]
pub struct MaterializedDefinition {
    pub view: ViewDefinition,
    pub if_not_exists: bool,
    pub with_data: bool,
    /// None in a backup, which says PREBUILT: its rows are in a table of that name already.
    pub layout: Option<Layout>,
}

impl Reader<'_> {
    /// REFRESH or ALTER.
    pub fn materialized_command(&mut self) -> Result<Option<Syntax>> {
        if self.eat("refresh materialized view") {
            let (is_concurrent, name, with_data) = (self.eat("concurrently"), self.name()?, self.with_data());
            if is_concurrent && !with_data {
                let message = "CONCURRENTLY and WITH NO DATA options cannot be used together";
                return Err(model::Error::new(model::SqlState::SYNTAX_ERROR, message));
            }
            return Ok(Some(Syntax::Refresh { name, with_data }));
        }
        self.eat("alter materialized").then(|| Ok(Syntax::AlterMaterialized(Box::new(self.alter()?)))).transpose()
    }

    pub fn with_data(&mut self) -> bool {
        self.eat_any(&["with data", "with no data"]) != Some("with no data")
    }
}
