//! SQL text to statements and logical queries, with PostgreSQL 15's meaning.
//!
//! This crate owns names, scopes and relational structure; `expression` owns the types of functions and operators.
//! It never knows where rows live, how many there are, or how a query runs.

mod schema;
mod statement;

use expression::Environment;
use model::Result;
pub use schema::{MemorySchema, Schema, SystemTable};
pub use statement::{
    Bound, CopyFormat, CopyOptions, Isolation, Parameters, SessionCommand, Statement, TransactionModes,
};

/// One statement whose names are not yet resolved. Cheap to clone.
#[derive(Clone, Debug)]
pub struct Parsed {}

impl Parsed {
    pub fn writes(&self) -> bool {
        todo!()
    }

    /// The statement as the client wrote it.
    pub fn text(&self) -> &str {
        todo!()
    }

    /// The statement, if it concerns the session alone and so needs no snapshot to be bound.
    pub fn session_command(&self) -> Option<&SessionCommand> {
        todo!()
    }
}

/// Splits `text` into its statements, of which there may be none.
pub fn parse(_text: &str) -> Result<Vec<Parsed>> {
    todo!()
}

pub fn bind(_: &Parsed, _: &dyn Schema, _: &Environment, _: Parameters) -> Result<Bound> {
    todo!()
}
