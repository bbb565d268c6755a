//! Notes the use of columns: those that it takes SELECT to name, and one that a view may depend on.

use std::sync::Arc;

use model::{Column, Table, TableId, acl::Privileges};

use super::QueryBinder;

pub struct ColumnUses {
    origin: TableId,
    position: usize,
    /// What the column has become in each scan of its table.
    scanned: Vec<Column>,
    is_used: bool,
}

impl QueryBinder<'_> {
    pub fn note_scan(&mut self, table: &Table, columns: &[(usize, Column)]) {
        self.own_writes.note_scan(table, columns);
        if let Some(uses) = self.notes.column_uses.as_mut().filter(|uses| uses.origin == table.origin) {
            uses.scanned.extend(columns.iter().filter(|(at, _)| *at == uses.position).map(|(_, column)| column));
        }
    }

    /// For what uses a column without an expression that names it: `*`, USING and a whole row.
    pub fn note_use(&mut self, columns: impl IntoIterator<Item = Column>) {
        for column in columns {
            self.note_named(column);
            self.note_aliased(column);
        }
    }

    /// A view depends on a column that a list of aliases renames, although that does not read it.
    pub fn note_aliased(&mut self, column: Column) {
        self.notes.column_uses.iter_mut().for_each(|uses| uses.is_used |= uses.scanned.contains(&column));
    }

    /// Whether the text has used the column of its `ColumnUses`.
    pub fn has_used_column(&mut self) -> bool {
        let named = std::mem::take(&mut self.mentions);
        self.note_use(named);
        self.notes.column_uses.as_ref().is_some_and(|uses| uses.is_used)
    }

    /// A change of the table takes SELECT too if, from now on, the text names one of these columns of its rows.
    /// They are in the order of their positions.
    pub fn need_select_to_name(&mut self, table: &Arc<Table>, columns: &[Column]) {
        self.unread.push((table.clone(), columns.into()));
    }

    pub fn note_named(&mut self, column: Column) {
        self.need_for_named(column);
        self.own_writes.note_named(column);
        let position =
            |(at, (_, columns)): (usize, &(_, Vec<_>))| Some((at, columns.iter().position(|it| *it == column)?));
        let Some((at, position)) = self.unread.iter().enumerate().find_map(position) else { return };
        self.names_written_column = true;
        let table = &self.unread[at].0;
        if table.properties.acl().columns.is_empty() {
            self.resolver.need(table, Privileges::SELECT);
            self.unread.swap_remove(at);
        } else {
            self.resolver.need_on_columns(table, Privileges::SELECT, &[position]);
        }
    }
}

impl ColumnUses {
    pub fn new(origin: TableId, position: usize) -> Self {
        Self { origin, position, scanned: Vec::new(), is_used: false }
    }
}
