//! FOR UPDATE and FOR SHARE. No row is locked: the commit checks all that the transaction has read instead.
//!
//! As in PostgreSQL, they take the privilege UPDATE, and give only the rows that the policies would let the role update.

use model::{Result, acl::Privileges};
use sqlparser::ast;

use super::{QueryBinder, refuse};
use crate::{bind::resolve::Named, parse::Name, rights::Extent};

/// The items of a query's FROM that its clauses are about.
#[derive(Clone, Default)]
pub struct Locked {
    are_all: bool,
    labels: Vec<String>,
}

#[derive(Default)]
pub struct Locks {
    /// Of the query that is being bound.
    pub current: Locked,
    /// What the next query inherits, as a subquery or a view in FROM does.
    pub inherited: Locked,
}

impl QueryBinder<'_> {
    /// Adds a query's own clauses to what it has inherited. NOWAIT changes nothing.
    pub fn with_locks(&mut self, mut locked: Locked, clauses: &[ast::LockClause]) -> Result<Locked> {
        self.reads.premises.locks_rows |= !clauses.is_empty() && self.resolver.defined_view.is_none();
        for ast::LockClause { of, nonblock, .. } in clauses {
            refuse(&[(*nonblock == Some(ast::NonBlock::SkipLocked), "SKIP LOCKED")])?;
            locked.are_all |= of.is_none();
            locked.labels.extend(of.as_ref().map(Name::new).transpose()?.map(|it| it.name));
        }
        Ok(locked)
    }

    pub fn is_locked(&self, label: &str) -> bool {
        self.locks.current.are_all || self.locks.current.labels.iter().any(|it| it == label)
    }

    /// Just before the query of an item of FROM is bound.
    pub fn pass_lock_on(&mut self, label: &str) {
        self.locks.inherited.are_all = self.is_locked(label);
    }

    pub fn need_to_lock(&self, named: &Named, label: &str) {
        let is_of_partition = self.resolver.open_views.last().is_some_and(|it| it.properties.partition_bound.is_some());
        match named {
            _ if !self.is_locked(label) || is_of_partition => {}
            Named::Table(table) => self.resolver.need_within(table, Privileges::UPDATE, Extent::AnyColumn),
            Named::View(view) => {
                let first = self.resolver.needs.borrow().len();
                self.resolver.need_on_view(view, Some(Privileges::UPDATE));
                self.resolver.needs.borrow_mut()[first].extent = Extent::AnyColumn;
            }
            Named::System(_) | Named::Catalog(_) => {}
        }
    }
}
