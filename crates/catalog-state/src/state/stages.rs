//! A transaction that is too large for one commit, as a restore is, is committed in pieces that nobody else sees.
//!
//! Its *stage* is an intent that stays open throughout. Each piece is a commit of its own, which marks the names that it
//! creates with the stage. Snapshots pass over marked names. The stage's own commit takes all marks away in one version.
//! If its intent ends in any other way, all that it has marked is dropped.

use std::io;

use model::{Error, FullName, SqlState};

use super::{
    Fault,
    draft::Draft,
    objects::{Kind, NEWEST, Object, ObjectKey, Objects, Overlay},
    rows::{ReadRows, Rows},
};
use crate::{IntentId, change::conflict};

impl ObjectKey {
    pub fn staged_relation(name: &FullName) -> Self {
        Self::Staged(name.schema.clone(), Some(name.name.clone()))
    }

    pub fn staged_schema(name: &str) -> Self {
        Self::Staged(name.into(), None)
    }
}

impl<R: ReadRows> Objects<'_, R> {
    /// Whether the name belongs to a stage other than `own`.
    pub fn is_hidden(&self, mark: &ObjectKey, own: Option<IntentId>) -> io::Result<bool> {
        Ok(matches!(self.get(mark)?, Some(Object::Stage(stage)) if Some(stage) != own))
    }

    pub(super) fn marks_of(&self, stage: IntentId) -> impl Iterator<Item = io::Result<ObjectKey>> {
        let own = move |(mark, object)| (object == Object::Stage(stage)).then_some(mark);
        self.all(Kind::Staged).filter_map(move |found| found.map(own).transpose())
    }
}

pub fn being_restored(name: impl std::fmt::Display) -> Error {
    Error::new(SqlState::OBJECT_IN_USE, format!("\"{name}\" is being created by a restore"))
        .with_hint("The name is free again soon after that restore fails.")
}

/// Keeps a commit away from the names of other stages. If it is a piece of `stage`, this marks what it creates.
pub(super) fn mark(rows: &Rows, draft: &mut Draft, stage: Option<IntentId>) -> Result<(), Fault> {
    let (unchanged, mut marks) = (Overlay::default(), Vec::new());
    let (before, after) = (unchanged.over(rows, NEWEST), draft.objects.over(rows, NEWEST));
    let check_relation = |name: &FullName| -> Result<(), Fault> {
        let marks = [ObjectKey::staged_relation(name), ObjectKey::staged_schema(&name.schema)];
        match before.is_hidden(&marks[0], stage)? || before.is_hidden(&marks[1], stage)? {
            true => Err(conflict(&being_restored(name).message).into()),
            false => Ok(()),
        }
    };
    // What a stage has done must be undone by dropping what it has marked.
    let mut only_creates = !draft.has_records();
    for (key, object) in draft.objects.changes() {
        let (name, mark) = match key {
            ObjectKey::TableName(name) | ObjectKey::View(name) => {
                check_relation(name)?;
                if let Some(Object::View(view)) = object {
                    view.sources.iter().filter(|it| it.table.is_none()).try_for_each(|it| check_relation(&it.name))?;
                }
                (key.clone(), ObjectKey::staged_relation(name))
            }
            ObjectKey::Schema(name) if before.is_hidden(&ObjectKey::staged_schema(name), stage)? => {
                return Err(conflict(&being_restored(name).message).into());
            }
            ObjectKey::Schema(name) => (key.clone(), ObjectKey::staged_schema(name)),
            ObjectKey::Size(id) if stage.is_some() => {
                let Some(name) = after.table(*id)?.map(|table| table.full_name()) else { continue };
                (ObjectKey::TableName(name.clone()), ObjectKey::staged_relation(&name))
            }
            _ => continue,
        };
        if stage.is_some() && (object.is_none() || before.get(&mark)?.is_none()) {
            only_creates &= object.is_some() && before.get(&name)?.is_none();
            marks.push(mark);
        }
    }
    let Some(stage) = stage else { return Ok(()) };
    if !only_creates {
        return Err(Error::unsupported("changing anything but its own new objects in a staged transaction").into());
    }
    for key in marks.into_iter().chain([ObjectKey::Stage(stage)]) {
        draft.objects.put(key, Object::Stage(stage));
    }
    Ok(())
}

pub(super) fn publish(rows: &Rows, draft: &mut Overlay, stage: IntentId) -> io::Result<()> {
    for mark in Overlay::default().over(rows, NEWEST).marks_of(stage) {
        draft.remove(mark?);
    }
    draft.remove(ObjectKey::Stage(stage));
    Ok(())
}
