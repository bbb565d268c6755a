//! Each table's log of commits above the GC watermark: who added rows, and which rows were deleted.
//!
//! Only what clients commit enters it. Flushes, compactions and splits keep the rows' ids, so it outlasts them. It is kept
//! from cluster version 3 on.

use std::{collections::BTreeMap, io};

use itertools::Itertools;
use model::{Error, Result, SqlState, TableId, Version};
use serde::{Deserialize, Serialize};

use super::{
    Fault, State,
    feed::too_old,
    objects::{Kind, NEWEST, Object, ObjectKey, Overlay},
    removals,
    rows::{ReadRows, Rows, Space},
};
use crate::{
    Segment,
    change::{concurrent_update, conflict},
    inlined::{Deleted, Page},
};

/// The whole catalog waits while a commit is compared with later ones. If those and their deleted rows are more than this,
/// the writer is told to compare them itself.
const MOST_COMPARED: usize = 1 << 15;

/// What one commit did to one table.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Logged {
    /// If it added rows, the first half of their ids.
    pub write: Option<u64>,
    /// Its inlined deletions.
    pub deleted: Vec<Deleted>,
    /// Whether it deleted rows by vectors too. Those are among the `removals`.
    pub has_vectors: bool,
    /// As its `KeyClaim` said.
    pub keys: crate::NewKeys,
}

/// An entry, with its deletion vectors.
pub type LogEntry = (Logged, Vec<Segment>);

pub(super) fn record(rows: &mut Rows, version: Version, logged: &BTreeMap<TableId, Logged>) -> io::Result<()> {
    logged.iter().try_for_each(|(&table, logged)| rows.write(&key(table, version), &(table, version, logged)))
}

pub(super) fn forget_below(rows: &mut Rows, gc_watermark: Version) -> io::Result<()> {
    let mut start = Space::Log.key([]);
    loop {
        let Some(first) = rows.scan::<TableId>(Space::Log.key([]), &start)?.next() else { return Ok(()) };
        let table = first?.1;
        rows.erase_between(&key(table, Version(0)), &key(table, Version(gc_watermark.0 + 1)))?;
        start = Space::Log.range(table.0.into()).1;
    }
}

pub(super) fn set_bookmark(
    rows: &Rows,
    draft: &mut Overlay,
    name: String,
    old: Option<Version>,
    new: Option<Version>,
) -> Result<(), Fault> {
    if draft.over(rows, NEWEST).bookmark(&name)? != old {
        return Err(conflict(&format!("bookmark \"{name}\" was set or dropped by another statement")).into());
    }
    match new {
        Some(version) => draft.put(ObjectKey::Bookmark(name), Object::Version(version)),
        None => draft.remove(ObjectKey::Bookmark(name)),
    }
    Ok(())
}

/// Refuses inlined deletions if a commit since `checked` has deleted one of the rows, or may have.
pub(super) fn compare_deleted(rows: &Rows, table: TableId, ours: &[Deleted], checked: Version) -> Result<(), Fault> {
    let mut ids = Vec::from_iter(ours.iter().map(|row| row.id));
    ids.sort_unstable();
    compare(rows, table, checked, |version, theirs| {
        if theirs.deleted.iter().any(|row| ids.binary_search(&row.id).is_ok()) {
            return Err(concurrent_update().into());
        }
        let vectors = vectors(rows, table, version, theirs)?;
        match vectors.iter().any(|vector| ours.iter().any(|row| vector.may_have(row))) {
            true => Err(unchecked().into()),
            false => Ok(vectors.len()),
        }
    })
}

/// Refuses one table's deletion vectors if a commit since `checked` has an inlined deletion that they may name too.
pub(super) fn compare_vectors(rows: &Rows, ours: &[Segment], checked: Version) -> Result<(), Fault> {
    compare(rows, ours[0].table, checked, |_, theirs| {
        match theirs.deleted.iter().any(|row| ours.iter().any(|vector| vector.may_have(row))) {
            true => Err(unchecked().into()),
            false => Ok(0),
        }
    })
}

/// `check` gives the number of vectors that it has read.
fn compare(
    rows: &Rows,
    table: TableId,
    checked: Version,
    check: impl Fn(Version, &Logged) -> Result<usize, Fault>,
) -> Result<(), Fault> {
    let mut compared = 0;
    for entry in since(rows, table, checked)? {
        let (version, theirs) = entry?;
        compared += 1 + theirs.deleted.len() + check(version, &theirs)?;
        if compared > MOST_COMPARED {
            return Err(unchecked().into());
        }
    }
    Ok(())
}

pub(super) fn unchecked() -> Error {
    Error::new(SqlState::UNCHECKED_DELETIONS, "others have changed rows nearby")
}

fn vectors(rows: &impl ReadRows, table: TableId, version: Version, logged: &Logged) -> io::Result<Vec<Segment>> {
    let mut vectors = if logged.has_vectors { removals::at(rows, version)? } else { Vec::new() };
    vectors.retain(|vector| vector.table == table);
    Ok(vectors)
}

pub(super) fn since(
    rows: &impl ReadRows,
    table: TableId,
    after: Version,
) -> io::Result<impl Iterator<Item = io::Result<(Version, Logged)>>> {
    between(rows, table, after, Version(u64::MAX - 1))
}

fn between(
    rows: &impl ReadRows,
    table: TableId,
    after: Version,
    through: Version,
) -> io::Result<impl Iterator<Item = io::Result<(Version, Logged)>>> {
    let [start, end] = [after, through].map(|version| key(table, Version(version.0 + 1)));
    let entries = rows.scan_between::<(TableId, Version, Logged)>(&start, &end)?;
    Ok(entries.map(|row| row.map(|(_, (_, version, logged))| (version, logged))))
}

fn key(table: TableId, version: Version) -> Vec<u8> {
    Space::Log.key([table.0.into(), version.0])
}

impl State {
    /// The versions that bookmarks name, and those through which derived tables are complete.
    pub fn bookmarks(&self, rows: &impl ReadRows) -> io::Result<Vec<Version>> {
        let version = |(_, object)| if let Object::Version(version) = object { Some(version) } else { None };
        let unchanged = Overlay::default();
        let objects = unchanged.over(rows, NEWEST);
        let derived = objects.derived_tables()?.into_iter().map(|(_, freshness)| Ok(freshness.through));
        objects.all(Kind::Bookmark).filter_map_ok(version).chain(derived).collect()
    }

    /// A page of the table's commits after one version, through another that the state must have reached.
    pub fn log(
        &self,
        rows: &impl ReadRows,
        table: TableId,
        after: Version,
        through: Version,
    ) -> io::Result<Result<Page<LogEntry>>> {
        if after < self.records.gc_watermark {
            return Ok(Err(too_old(after)));
        }
        let (mut commits, mut bytes) = (Vec::new(), 0);
        for entry in between(rows, table, after, through)? {
            let (version, logged) = entry?;
            let vectors = vectors(rows, table, version, &logged)?;
            let commit = (version, (logged, vectors));
            bytes += size_of_val(&commit) + model::encoded_len(&commit);
            commits.push(commit);
            if bytes >= self.limits.piece_bytes {
                return Ok(Ok(Page { commits, through: version }));
            }
        }
        Ok(Ok(Page { commits, through }))
    }
}
