//! CREATE and DROP BOOKMARK.

use model::{Result, SqlState};

use super::{DefinitionBinder, fail};
use crate::bind::query::no_such_bookmark;

impl DefinitionBinder<'_, '_> {
    /// `is_lenient` stands for OR REPLACE, or for IF EXISTS.
    pub fn set_bookmark(&self, name: &str, is_dropped: bool, is_lenient: bool) -> Result<crate::Statement> {
        match self.schema.bookmark(name).filter(|_| !is_lenient) {
            Some(_) if !is_dropped => fail(SqlState::DUPLICATE_OBJECT, format!("bookmark \"{name}\" already exists")),
            None if is_dropped && !is_lenient => Err(no_such_bookmark(name)),
            _ => Ok(crate::Statement::Bookmark { name: name.into(), is_dropped }),
        }
    }
}
