//! Row policies for INSERT, UPDATE and DELETE. Any other write is refused to a role that they hold for (journal 1825).

use expression::Constraint;
use itertools::izip;
use model::{Column, Expr, Result, Table, acl::Privileges, logical::Logical};

use super::{WriteBinder, effects::Target};
use crate::lower::tree;

impl WriteBinder<'_, '_> {
    /// From here on, the write heeds the table's policies for this kind of statement.
    pub fn heed_policies(&mut self, table: &Table, command: Privileges) {
        self.policed = self.resolver().is_policed(table).then_some(command);
    }

    /// The rows of `scan` that the statement may change. As in a query, it gets other columns than the scan's.
    pub fn changeable_rows(&mut self, target: &mut Target, scan: Logical) -> Result<Logical> {
        let Some(is_allowed) = self.write_is_allowed(&target.table, &target.row, false)? else { return Ok(scan) };
        let stored = std::mem::replace(&mut target.row, self.queries.row_of(&target.table, &target.table.name));
        self.queries.need_select_to_name(&target.table, &target.row);
        self.queries.masked(scan, is_allowed, izip!(target.row.clone(), stored).collect())
    }

    /// `value`, with the side effect that the new `row` is refused unless the policies allow it.
    pub fn checked_for_policies(&mut self, value: Expr, table: &Table, row: &[Column]) -> Result<Expr> {
        let Some(is_allowed) = self.write_is_allowed(table, row, true)? else { return Ok(value) };
        let message = format!("new row violates row-level security policy for table \"{}\"", table.name);
        Ok(expression::checked(value, Constraint::Policy, vec![(tree::or_else(is_allowed, Expr::FALSE), message)]))
    }

    /// None if no policies hold.
    fn write_is_allowed(&mut self, table: &Table, row: &[Column], is_new: bool) -> Result<Option<Expr>> {
        let Some(command) = self.policed else { return Ok(None) };
        let mut conditions = vec![self.queries.policies_allow(table, row, command, is_new)?];
        if self.queries.names_written_column {
            conditions.push(self.queries.policies_allow(table, row, Privileges::SELECT, false)?);
        }
        Ok(Some(Expr::all(conditions)))
    }
}
