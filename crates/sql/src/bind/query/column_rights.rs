//! Privileges on single columns, which stand in for one on their table.

use std::collections::BTreeSet;

use expression::Constraint;
use itertools::izip;
use model::{
    Column, Distribution, Expr, Table, TableId, Type,
    acl::{Kind, Privileges},
    logical::{Logical, Query, Source},
};

use super::{QueryBinder, scope::Field};
use crate::{
    bind::resolve::Named,
    lower::tree,
    rights::{Extent, Need, Secured},
};

#[derive(Default)]
pub struct ColumnRights {
    /// The columns that the text has not named yet, each with what it takes to name it.
    unnamed: Vec<(Column, Need)>,
    /// The columns that it inserts or updates, by their tables' origins and their positions.
    written: BTreeSet<(TableId, Privileges, usize)>,
    /// The kinds of write whose columns are all in `written`.
    listed: BTreeSet<(TableId, Privileges)>,
}

impl QueryBinder<'_> {
    /// As `Resolver::need_to_read`. If the relation has grants on columns, it takes SELECT on just any, and the need is returned.
    pub fn need_to_scan(&mut self, named: &Named) -> Option<Need> {
        let first = self.resolver.needs.borrow().len();
        self.resolver.need_to_read(named);
        let mut needs = self.resolver.needs.borrow_mut();
        let is_of_relation = |need: &&mut Need| matches!(need.object, Secured::Table(_) | Secured::View(_));
        let need = needs[first..].iter_mut().find(is_of_relation).filter(|it| !it.terms.acl.columns.is_empty())?;
        need.extent = Extent::AnyColumn;
        Some(need.clone())
    }

    /// Whether the role may read the column. One that it may not is never scanned, so that nothing can give its values away.
    pub fn may_scan(&self, need: &Option<Need>, position: usize) -> bool {
        let (Some(need), Some(identity)) = (need, self.schema.identity()) else { return true };
        let terms = need.newer_terms.as_ref().unwrap_or(&need.terms);
        let owner = terms.role.map(|id| identity.actor.other(id));
        let held = owner.as_ref().unwrap_or(&identity.actor).privileges(Kind::Table, &terms.acl.of_column(position));
        held.contains(Privileges::SELECT)
    }

    pub fn need_to_name(&mut self, need: Option<Need>, positions: &[usize], fields: &[Field]) {
        let Some(need) = need else { return };
        let of_column = |(&at, field): (_, &Field)| (field.column, Need { extent: Extent::Column(at), ..need.clone() });
        self.column_rights.unnamed.extend(izip!(positions, fields).map(of_column));
    }

    pub fn need_for_named(&mut self, column: Column) {
        let named = self.column_rights.unnamed.extract_if(.., |(own, _)| *own == column);
        self.resolver.needs.borrow_mut().extend(named.map(|(_, need)| need));
    }

    /// PART chooses rows by their distribution key, so it tells of that key whether or not the query gives it.
    pub fn need_for_part(&self, query: &Query) {
        tree::walk(&query.root, &mut |operator| {
            if let Logical::Scan { source: Source::Table(table), columns, .. } = operator
                && let Distribution::Hashed(key) = &table.distribution
            {
                let is_given = |at: &usize| columns.iter().any(|it| it.0 == *at && query.output.contains(&it.1));
                let others = Vec::from_iter(key.iter().copied().filter(|at| !is_given(at)));
                self.resolver.need_on_columns(table, Privileges::SELECT, &others);
            }
        });
    }

    pub fn note_written(&mut self, table: &Table, privilege: Privileges, positions: &[usize]) {
        if !table.properties.acl.as_ref().is_none_or(|acl| acl.columns.is_empty()) {
            self.column_rights.listed.insert((table.origin, privilege));
            self.column_rights.written.extend(positions.iter().map(|&at| (table.origin, privilege, at)));
        }
    }

    /// On the columns of `note_written`. Without that call, it takes the privilege on the table.
    pub fn need_to_write(&self, table: &Table, privilege: Privileges) {
        let ColumnRights { written, listed, .. } = &self.column_rights;
        if !listed.contains(&(table.origin, privilege)) {
            return self.resolver.need(table, privilege);
        }
        let columns = written.range((table.origin, privilege, 0)..(table.origin, privilege, usize::MAX));
        for extent in columns.map(|it| Extent::Column(it.2)).chain([Extent::AnyColumn]) {
            self.resolver.need_within(table, privilege, extent);
        }
    }
}

/// What stands for a column that the role may not read. Naming it adds a need that is not met, and the planner drops what
/// nothing reads. So it is computed only if some syntax has used it unnoted, which must then give no answer.
pub fn withheld(ty: Type, relation: &str) -> Expr {
    let refusal = format!("permission denied for table {relation}");
    expression::checked(tree::null(ty), Constraint::Policy, vec![(Expr::FALSE, refusal)])
}
