//! The checks of a commit that creates or refreshes a derived table.

use std::io;

use itertools::Itertools;
use model::{Error, Table, TableId};

use super::{
    Fault,
    objects::{Kind, NEWEST, Object, ObjectKey, Objects, Overlay, last_known},
    rows::{ReadRows, Rows},
};
use crate::{
    Churn, DERIVED_SCHEMA, DerivedChange, Freshness,
    change::{conflict, name_taken},
};

impl<R: ReadRows> Objects<'_, R> {
    /// Without the table's unflushed commits. Those are counted by their flush, so that a small commit writes no more.
    pub fn flushed_churn(&self, table: TableId) -> io::Result<Churn> {
        Ok(if let Some(Object::Churn(churn)) = self.get(&ObjectKey::Churn(table))? { churn } else { Churn::default() })
    }

    pub fn freshness(&self, table: TableId) -> io::Result<Option<Freshness>> {
        Ok(if let Some(Object::Freshness(it)) = self.get(&ObjectKey::Freshness(table))? { Some(it) } else { None })
    }

    pub fn derived_tables(&self) -> io::Result<Vec<(TableId, Freshness)>> {
        let found = self.all(Kind::Freshness).filter_map_ok(|found| match found {
            (ObjectKey::Freshness(table), Object::Freshness(freshness)) => Some((table, freshness)),
            _ => None,
        });
        found.collect()
    }
}

pub(super) fn apply(rows: &Rows, draft: &mut Overlay, change: DerivedChange) -> Result<(), Fault> {
    let objects = draft.over(rows, NEWEST);
    match change {
        DerivedChange::Create { table, definition, freshness, recipe } => {
            if table.schema != DERIVED_SCHEMA || objects.table(table.id)?.is_some() {
                return Err(Error::internal(format!("table {} cannot be a derived table", table.id)).into());
            } else if objects.is_taken(&table.full_name(), false)? {
                return Err(name_taken(&table.full_name()).into());
            }
            draft.put(ObjectKey::Definition(table.id), Object::Definition(definition));
            draft.put(ObjectKey::Freshness(table.id), Object::Freshness(freshness));
            recipe.into_iter().for_each(|recipe| draft.put(ObjectKey::Recipe(table.id), Object::View(recipe)));
            draft.create_table(table);
        }
        DerivedChange::Advance { table, from, to } => {
            if objects.freshness(table)?.is_none_or(|now| now.through != from) || to.through <= from {
                return Err(conflict("the derived table was refreshed or dropped meanwhile").into());
            }
            draft.put(ObjectKey::Freshness(table), Object::Freshness(to));
        }
        DerivedChange::Pause(true) => draft.put(ObjectKey::DerivingPaused, Object::Flag),
        DerivedChange::Pause(false) => draft.remove(ObjectKey::DerivingPaused),
    }
    Ok(())
}

pub(super) fn count(rows: &Rows, draft: &mut Overlay, table: TableId, more: Churn) -> io::Result<()> {
    let churn = draft.over(rows, NEWEST).flushed_churn(table)? + more;
    draft.put(ObjectKey::Churn(table), Object::Churn(churn));
    Ok(())
}

/// Whether it was a derived table, and none has its name now. The cluster drops those unasked, so a DROP may well come second.
pub(super) fn is_dropped(rows: &Rows, table: TableId) -> io::Result<bool> {
    let Some(table) = last_known(rows, table)?.filter(|it| it.schema == DERIVED_SCHEMA) else { return Ok(false) };
    Ok(!Overlay::default().over(rows, NEWEST).is_taken(&table.full_name(), false)?)
}

/// For any table that is dropped.
pub(super) fn forget(rows: &Rows, draft: &mut Overlay, table: &Table) -> io::Result<()> {
    use ObjectKey as K;
    let keys = [
        K::Churn,
        K::Freshness,
        K::Definition,
        K::Recipe,
        K::PartitionEvents,
        K::Past,
        K::PastDefinition,
        K::PastNotes,
    ];
    for key in keys.map(|key| key(table.id)) {
        if draft.over(rows, NEWEST).get(&key)?.is_some() {
            draft.remove(key);
        }
    }
    Ok(())
}
