//! What a view depends on, beyond its sources.

use std::{collections::BTreeSet, sync::Arc};

use expression::Environment;
use model::{Table, View, dependencies::Needed};

use crate::{
    Parameters, Schema,
    bind::query::{ColumnUses, QueryBinder},
};

/// The primary keys that the view's own text relies on. Of a view that no longer binds, those before the error.
pub fn grouped_keys(view: &Arc<View>, schema: &dyn Schema, environment: &Environment) -> BTreeSet<Needed> {
    let mut tables = view.sources.iter().filter_map(|source| schema.table_by_origin(source.table?));
    let may_group = view.sql.as_bytes().windows("group".len()).any(|word| word.eq_ignore_ascii_case(b"group"));
    if !may_group || !tables.any(|table| Needed::by_views(&table).is_in(&table)) {
        return BTreeSet::new();
    }
    let mut binder = QueryBinder::new(schema, environment, Parameters::NONE);
    binder.is_outlining = true;
    let _ = binder.view(view.clone());
    binder.notes.grouped_keys
}

/// Whether the view depends on this column of the table. Nothing stores that, so its text is bound to find out.
pub fn uses_column(view: &Arc<View>, table: &Table, position: usize, outer: &QueryBinder) -> bool {
    let mut binder = outer.apart();
    binder.is_outlining = true;
    binder.notes.column_uses = Some(ColumnUses::new(table.origin, position));
    // An earlier release may have left it without a type or a key. It might use any column.
    let is_broken = binder.view(view.clone()).is_err();
    binder.has_used_column() || is_broken
}
