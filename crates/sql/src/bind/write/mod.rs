//! The statements that change rows. Each becomes a query that delivers the changes.

mod batch;
mod copy;
mod effects;
mod insert;
mod merge;
mod modify;
mod partitions;
mod policies;
mod replicated;
mod restored_rows;
mod upsert;

pub use insert::{Given, Values};
use model::{Error, Result, acl::Privileges};
pub use partitions::any_change_within;
pub use replicated::ReplicatedChanges;

use super::{
    fail,
    query::{Clause, QueryBinder, Scope},
    refuse,
    resolve::{Partition, Resolver},
};
use crate::{Schema, Statement, parse::Syntax};

pub struct WriteBinder<'b, 'a> {
    schema: &'a dyn Schema,
    queries: &'b mut QueryBinder<'a>,
    /// If the statement writes to a table through one of its partitions.
    written_partition: Option<Partition>,
    /// The kind of a write whose plan applies its table's row policies.
    policed: Option<Privileges>,
    /// The source of a subscription has run the actions of foreign keys already.
    is_replicating: bool,
}

impl<'b, 'a> WriteBinder<'b, 'a> {
    pub fn new(queries: &'b mut QueryBinder<'a>) -> Self {
        Self { schema: queries.schema, queries, written_partition: None, policed: None, is_replicating: false }
    }

    /// For a write through a partition that the catalog does not have yet.
    pub fn through(queries: &'b mut QueryBinder<'a>, partition: Partition) -> Self {
        Self { written_partition: Some(partition), ..Self::new(queries) }
    }

    pub fn statement(&mut self, syntax: &Syntax) -> Result<Statement> {
        match syntax {
            Syntax::Insert(insert) => self.insert(insert),
            Syntax::Merge(merge) => self.merge(merge),
            Syntax::Modify(modify) => self.modify(modify),
            Syntax::Replicate(changes) => self.replicate(changes),
            Syntax::Copy { table, columns, options } => {
                let table = self.written_table(table)?;
                self.copy(table, columns.as_deref(), options.clone())
            }
            Syntax::CopyFromFiles { table, columns, paths, options } => {
                let table = self.written_table(table)?;
                self.copy_from_files(table, columns.as_deref(), paths, options)
            }
            _ => Err(Error::internal("the statement is no write")),
        }
    }

    pub fn heeds_policies(&self) -> bool {
        self.policed.is_some()
    }

    fn resolver(&self) -> &Resolver<'a> {
        &self.queries.resolver
    }

    /// As `QueryBinder::within`.
    fn within<T>(&mut self, scope: Scope, clause: Clause, bind: impl FnOnce(&mut Self) -> Result<T>) -> Result<T> {
        self.queries.enter(scope, clause);
        let result = bind(self);
        self.queries.leave();
        result
    }
}
