//! Which columns of a table a view depends on. Nothing stores that, so the view's text is bound to find out.

use std::sync::Arc;

use model::{Column, FullName, Result, Table, TableId, View};

use super::Binder;
use crate::Parameters;

pub struct ColumnUses {
    origin: TableId,
    position: usize,
    /// What the column has become in each scan of its table.
    scanned: Vec<Column>,
    is_used: bool,
}

impl Binder<'_> {
    pub fn views_using(&self, table: &Table, position: usize) -> Result<Vec<FullName>> {
        let reads_table = |view: &Arc<View>| view.sources.iter().any(|source| source.table == Some(table.origin));
        let mut names = Vec::new();
        self.check_partitions_can_follow(table, position)?;
        for view in self.schema.views().filter(reads_table).filter(|it| it.properties.partition_bound.is_none()) {
            let mut binder = Binder::new(self.schema, &self.environment, Parameters::NONE);
            binder.is_outlining = true;
            binder.column_uses = Some(ColumnUses { origin: table.origin, position, scanned: vec![], is_used: false });
            // An earlier release may have left it without a type or a key. It might use any column.
            let is_broken = binder.view(view.clone()).is_err();
            let named = std::mem::take(&mut binder.mentions);
            binder.note_use(named);
            names.extend(binder.column_uses.is_some_and(|uses| uses.is_used || is_broken).then(|| view.name.clone()));
        }
        Ok(names)
    }

    pub fn note_scan(&mut self, table: &Table, columns: &[(usize, Column)]) {
        if let Some(uses) = self.column_uses.as_mut().filter(|uses| uses.origin == table.origin) {
            uses.scanned.extend(columns.iter().filter(|(at, _)| *at == uses.position).map(|(_, column)| column));
        }
    }

    /// For what uses a column without an expression that names it: `*`, USING and a list of aliases.
    pub fn note_use(&mut self, columns: impl IntoIterator<Item = Column>) {
        for column in columns {
            self.note_named(column);
            self.column_uses.iter_mut().for_each(|uses| uses.is_used |= uses.scanned.contains(&column));
        }
    }
}
