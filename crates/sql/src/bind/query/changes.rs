//! `shardline.added_rows` and `shardline.deleted_rows`: what a table has gained or lost since a bookmark.

use std::sync::Arc;

use model::{
    Error, Expr, Result, SqlState, Value, Version,
    logical::Logical,
    plan::{ChangedRows, Changes},
};

use super::{QueryBinder, fail, open::Purpose, scope::Field};

impl QueryBinder<'_> {
    /// The arguments are a table, a bookmark, and perhaps a later one in place of the statement's snapshot.
    pub fn changed_rows(&mut self, function: &str, label: &str, args: &[Expr]) -> Result<(Logical, Vec<Field>)> {
        let (are_deleted, function) = (function == "deleted_rows", format!("shardline.{function}"));
        if !(2..=3).contains(&args.len()) {
            return fail(SqlState::UNDEFINED_FUNCTION, format!("{function} takes a table, and one or two bookmarks"));
        }
        let mut table = self.resolver.stored_relation(&self.name_given(&function, &args[..1])?)?;
        // The rows may be older than the constraints.
        Arc::make_mut(&mut table).columns.iter_mut().for_each(|column| column.not_null = false);
        let now = || self.schema.version().ok_or_else(|| Error::unsupported(format!("{function} here")));
        let (after, through) = (self.bookmark(&args[1])?, args.get(2).map_or_else(now, |name| self.bookmark(name))?);
        if through < after {
            return fail(SqlState::INVALID_PARAMETER_VALUE, "the second bookmark is older than the first");
        }
        let rows = if are_deleted { ChangedRows::Deleted } else { ChangedRows::Added };
        self.open(table, label, Purpose::Changes(Changes { after, through, rows, most_rows: None }))
    }

    fn bookmark(&self, name: &Expr) -> Result<Version> {
        let Expr::Literal(Value::Text(name), _) = name else {
            return Err(Error::unsupported("a bookmark that is not a quoted name"));
        };
        self.schema.bookmark(name).ok_or_else(|| no_such_bookmark(name))
    }
}

pub fn no_such_bookmark(name: &str) -> Error {
    Error::new(SqlState::UNDEFINED_OBJECT, format!("bookmark \"{name}\" does not exist"))
}
