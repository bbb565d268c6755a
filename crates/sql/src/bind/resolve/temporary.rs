//! Which tables are temporary, and what may not be done with those.

use model::{
    Error, FullName, Result, SqlState,
    temporary::{self, ALIAS, is_temporary},
};

use super::{Resolver, fail};
use crate::parse::{Lifetime, Name};

impl Resolver<'_> {
    /// Where a new table goes. A session's first temporary table is left in `ALIAS`, since its schema has no name yet.
    pub fn new_table_name(&self, name: &Name, lifetime: Lifetime) -> Result<FullName> {
        let full = match name.schema {
            None if lifetime.is_temporary => FullName::new(self.resolve_schema(ALIAS), &name.name),
            _ => self.new_name(name)?,
        };
        let refuse = |message| fail(SqlState::INVALID_TABLE_DEFINITION, message);
        match is_temporary(&full.schema) {
            false if lifetime.is_temporary => refuse("cannot create temporary relation in non-temporary schema"),
            false if lifetime.says_on_commit => refuse("ON COMMIT can only be used on temporary tables"),
            _ => Ok(full),
        }
    }

    pub fn resolve_schema<'a>(&'a self, written: &'a str) -> &'a str {
        temporary::resolve(written, self.schema.temporary_schema())
    }

    /// The schemas in which a name is looked for, in order.
    pub fn schemas_for<'a>(&'a self, name: &'a Name) -> Vec<&'a str> {
        match &name.schema {
            Some(schema) => vec![self.resolve_schema(schema)],
            None => temporary::lookup_path(&self.search_path, self.schema.temporary_schema()).collect(),
        }
    }

    /// As `check_schema`, for what no temporary schema allows.
    pub fn check_permanent_schema(&self, name: &str, action: &str) -> Result<()> {
        match is_temporary(name) {
            true => Err(Error::unsupported(format!("{action} a temporary schema"))),
            false => self.check_schema(name),
        }
    }
}
