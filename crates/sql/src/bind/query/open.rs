//! The one way by which a query gets to a table's rows, be they present, past or changed.

use std::sync::Arc;

use model::{
    Column, Expr, Result, Table,
    acl::Privileges,
    logical::{Logical, Source},
    plan::Changes,
};

use super::{QueryBinder, column_rights::withheld, scope::Field};
use crate::{lower::tree, rights::Need};

/// Which rows are read. Each variant has what shows that the statement needs the privilege for them.
pub enum Purpose<'a> {
    /// With the outcome of `need_to_scan`, and the names by which a stored text knows the columns.
    Present(&'a Option<Need>, &'a [String]),
    /// Of a table from `Resolver::table_at`, which notes its need.
    Past,
    Changes(Changes),
}

impl QueryBinder<'_> {
    /// The rows and the columns that the role may see, with a field for every column.
    pub fn open(&mut self, table: Arc<Table>, label: &str, purpose: Purpose) -> Result<(Logical, Vec<Field>)> {
        let (need, names) = if let Purpose::Present(need, names) = purpose { (need, names) } else { (&None, &[][..]) };
        let (mut columns, mut fields) = (Vec::new(), Vec::new());
        for (position, own) in table.visible() {
            let name = names.get(position).unwrap_or(&own.name).clone();
            let column = self.builder.names.column(format!("{label}.{name}"), own.ty);
            columns.push((position, column));
            fields.push(Field { name, column });
        }
        self.note_declared(fields.iter().map(|field| field.column));
        self.note_collations(&table, &columns);
        match purpose {
            Purpose::Present(..) => self.note_scan(&table, &columns),
            Purpose::Past => {}
            Purpose::Changes(changes) => {
                self.resolver.need(&table, Privileges::SELECT);
                self.resolver.check_unrestricted(&table, "reading the changes of")?;
                return Ok((
                    Logical::Scan { source: Source::Changes(table, changes), alias: label.into(), columns },
                    fields,
                ));
            }
        }
        let (scanned, others): (Vec<_>, Vec<_>) = columns.into_iter().partition(|it| self.may_scan(need, it.0));
        let others = others.into_iter().map(|(_, own)| (own, withheld(own.ty, &table.name))).collect();
        Ok((tree::map(self.visible_rows(table, label.into(), scanned)?, others), fields))
    }

    /// The rows that the role may see. Each of `columns` comes with its position in the table.
    fn visible_rows(&mut self, table: Arc<Table>, alias: String, columns: Vec<(usize, Column)>) -> Result<Logical> {
        if !self.reads_rows() || !self.resolver.is_policed(&table) {
            return Ok(Logical::Scan { source: Source::Table(table), alias, columns });
        }
        let row = self.row_of(&table, &alias);
        let mut is_visible = self.policies_allow(&table, &row, Privileges::SELECT, false)?;
        if self.is_locked(&alias) {
            is_visible = Expr::all([is_visible, self.policies_allow(&table, &row, Privileges::UPDATE, false)?]);
        }
        let scanned = table.visible().map(|(at, _)| (at, row[at])).collect();
        let scan = Logical::Scan { source: Source::Table(table), alias, columns: scanned };
        self.masked(scan, is_visible, columns.into_iter().map(|(at, own)| (own, row[at])).collect())
    }
}
