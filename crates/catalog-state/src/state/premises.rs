//! Whether what a transaction counted on is still so at its commit.

use model::Version;

use super::{
    Fault,
    objects::{self, NEWEST, Object, ObjectKey},
    rows::Rows,
};
use crate::{Premise, change::conflict};

/// A table that is gone passes: whichever change needs it fails, and says why.
pub(super) fn check(rows: &Rows, premise: &Premise, since: Version) -> Result<(), Fault> {
    let key = match premise {
        Premise::NotWritten(id) | Premise::NotTruncated(id) => ObjectKey::Size(*id),
        Premise::NotRenamed(id) => ObjectKey::Table(*id),
        Premise::SameView(name) => ObjectKey::View(name.clone()),
        Premise::SameSchema(name) => ObjectKey::Schema(name.clone()),
    };
    let Some((.., now)) = objects::entry(rows, &key, NEWEST)?.filter(|(_, made, _)| *made > since) else {
        return Ok(());
    };
    let table = |id| {
        let name = objects::last_known(rows, id)?.map_or_else(|| id.to_string(), |it| it.full_name().to_string());
        Ok::<_, Fault>(format!("table \"{name}\""))
    };
    let broken = match (premise, now) {
        (Premise::NotWritten(id), Some(Object::Size(size))) if size.written > since => {
            format!("{} was written to", table(*id)?)
        }
        (Premise::NotTruncated(id), Some(Object::Size(size))) if size.truncated > since => {
            format!("{} was truncated", table(*id)?)
        }
        (Premise::NotWritten(_) | Premise::NotTruncated(_), _) | (Premise::NotRenamed(_), None) => return Ok(()),
        (Premise::NotRenamed(id), Some(now)) => {
            let then = objects::entry(rows, &key, since)?.and_then(|(.., object)| object?.into_table());
            if now.into_table().zip(then).is_some_and(|(now, then)| now.keeps_names_of(&then)) {
                return Ok(());
            }
            format!("{} or one of its columns was renamed", table(*id)?)
        }
        (Premise::SameView(name), _) => format!("view \"{name}\" was made, replaced or dropped"),
        (Premise::SameSchema(name), _) => format!("schema \"{name}\" was dropped or made anew"),
    };
    Err(conflict(&format!("{broken} by another statement")).into())
}
