//! What the source has done to a table's rows without sending a change, as its catalog shows it.
//!
//! Where the catalog leaves a doubt, it counts as such a change. An admin can accept it with SKIP.

use std::collections::{BTreeMap, BTreeSet};

use catalog::{
    Snapshot,
    subscription::{Baseline, Lsn, SeenColumn, SeenPart, SubscribedTable, Truncation},
};
use model::{Error, Result, SqlState, TableId};

use crate::{
    relations,
    source::{Connection, Filling, Look, Part, Seen, is_before},
};

#[derive(Clone)]
pub struct Drift {
    pub oid: u32,
    pub error: Error,
    /// The transaction that has caused it, if that is known.
    pub xid: Option<u32>,
    /// Our rows stay wrong, whatever becomes of the definitions. Only a new copy mends it.
    pub lasts: bool,
}

impl Drift {
    pub fn lasting(oid: u32, message: String, xid: Option<u32>) -> Self {
        Self { oid, error: Error::new(SqlState::NOT_IN_PREREQUISITE_STATE, message), xid, lasts: true }
    }
}

/// Since the table's baseline.
pub async fn of(known: &SubscribedTable, look: &Look, source: &mut Connection, ours: &Snapshot) -> Result<Vec<Drift>> {
    let Some(old) = &known.baseline else { return Ok(Vec::new()) };
    let mut drifts = Vec::from_iter(old.divergence.clone().map(|message| Drift::lasting(known.oid, message, None)));
    drifts.extend(of_names(known, old.local, look, ours)?);
    // A baseline has no parts if the table was gone from the start.
    let Some(now) = look.tables.get(&known.oid).filter(|_| !old.parts.is_empty()) else { return Ok(drifts) };
    let old_parts = BTreeMap::from_iter(old.parts.iter().map(|it| ((it.oid, it.xid), it)));
    let parts = Vec::from_iter(now.parts.iter().map(|it| (old_parts.get(&(it.seen.oid, it.seen.xid)).copied(), it)));
    drifts.extend(of_partitions(known, (old_parts.len(), &parts), look, source).await?);
    drifts.extend(of_columns(known, (old, now), &parts, source, ours).await?);
    Ok(drifts)
}

/// Each of the table's present parts, with what the baseline has of it.
type Parts<'a> = [(Option<&'a SeenPart>, &'a Part)];

async fn of_partitions(
    known: &SubscribedTable,
    (old_count, parts): (usize, &Parts<'_>),
    look: &Look,
    source: &mut Connection,
) -> Result<Vec<Drift>> {
    let mut drifts = Vec::new();
    let mut lasting = |what: &str, xid| {
        drifts.push(Drift::lasting(
            known.oid,
            format!("a partition of the source's table \"{}\" {what}", known.name),
            xid,
        ))
    };
    // A TRUNCATE of the root, which is sent, gives all partitions new files in one transaction.
    let with_files = || parts.iter().filter_map(|&(old, now)| Some((old.filter(|it| it.file != 0)?, now)));
    let is_any_spared = with_files().any(|(old, now)| old.file == now.seen.file);
    let is_any_not_rewritten = is_any_spared || with_files().any(|(old, now)| keeps_toast(old, &now.seen));
    let earliest = earliest_xid(with_files().map(|it| it.1));
    for &(old, &Part { seen, was_empty, class_xid, rows_sign, is_unlogged }) in parts {
        let SeenPart { oid, xid, file, toast } = seen;
        // Nothing is sent of an unlogged table. SET LOGGED is the usual rewrite of one partition without the others.
        let may_lack_writes = match old {
            Some(old) if old.file == file || keeps_toast(old, &seen) => false,
            Some(old) => is_unlogged || is_any_not_rewritten && old.toast.min(toast) != 0,
            // A table's first file has its oid. A rewrite makes the table of large values after the new file.
            None if toast != 0 => is_unlogged || is_any_not_rewritten && was_empty && file != oid && toast > file,
            None => is_unlogged || is_any_spared && was_empty && file != oid && file != 0,
        };
        if may_lack_writes {
            lasting("is or has been unlogged", Some(class_xid));
            continue;
        }
        let Some(old) = old else {
            if !was_empty && source.may_have_had_rows(oid, xid).await? {
                lasting("was attached with its rows", Some(xid));
            }
            continue;
        };
        let is_alone = old.file != file && old.toast == toast && (is_any_spared || Some(class_xid) != earliest);
        if is_alone
            && !look.leaves_out_truncates
            && (rows_sign < 0 || rows_sign > 0 && source.was_filled_since(oid, class_xid).await?)
        {
            lasting("was truncated", Some(class_xid));
        }
    }
    if parts.iter().filter(|(old, _)| old.is_some()).count() < old_count && !look.leaves_out_truncates {
        lasting("was detached or dropped", None);
    }
    Ok(drifts)
}

/// If so, ALTER TABLE has not rewritten it, and it is as logged or unlogged as before.
fn keeps_toast(old: &SeenPart, new: &SeenPart) -> bool {
    old.toast != 0 && old.toast == new.toast
}

/// The first transaction that may have truncated all partitions since the baseline. A rewrite also gives them new files,
/// but it replaces their tables of large values. Where there are none, it shows by a touched column.
///
/// The flag is false if it looks like a VACUUM FULL that has found no rows. That may have followed a TRUNCATE.
fn truncator_of_all(old: &Baseline, now: &Seen) -> Option<(u32, bool)> {
    let is_partitioned = old.parts.iter().any(|it| it.file == 0);
    let is_same = |new: &SeenColumn| old.columns.iter().any(|it| (it.number, it.xid) == (new.number, new.xid));
    let old_parts = BTreeMap::from_iter(old.parts.iter().filter(|it| it.file != 0).map(|it| ((it.oid, it.xid), it)));
    let parts =
        Vec::from_iter(now.parts.iter().filter_map(|it| Some((it, old_parts.get(&(it.seen.oid, it.seen.xid))?))));
    let earliest = earliest_xid(parts.iter().map(|it| it.0))?;
    let has_new_files = parts.iter().all(|(new, old)| old.file != new.seen.file && old.toast == new.seen.toast);
    let is_not_rewritten =
        parts.iter().any(|(new, old)| keeps_toast(old, &new.seen)) || now.columns.iter().all(|(it, _)| is_same(it));
    // VACUUM FULL takes a transaction for each partition, and counts its rows.
    let are_counted_empty = parts.iter().all(|it| it.0.rows_sign == 0);
    let is_at_once = parts.iter().all(|it| it.0.class_xid == earliest) && (parts.len() > 1 || !are_counted_empty);
    (is_partitioned && has_new_files && is_not_rewritten && (is_at_once || are_counted_empty))
        .then_some((earliest, is_at_once))
}

fn earliest_xid<'a>(parts: impl Iterator<Item = &'a Part>) -> Option<u32> {
    parts.map(|it| it.class_xid).reduce(|one, other| if is_before(one, other) { one } else { other })
}

/// For the baseline that follows from `look`.
pub async fn truncation(known: &SubscribedTable, look: &Look, source: &mut Connection) -> Result<Option<Truncation>> {
    let Some((old, now)) = known.baseline.as_ref().zip(look.tables.get(&known.oid)) else { return Ok(None) };
    Ok(match (old.truncation, truncator_of_all(old, now).filter(|_| !look.leaves_out_truncates)) {
        (Some(Truncation::Sent(xid)), _) => old.truncation.filter(|_| !look.has_seen(xid)),
        // A TRUNCATE is flushed before it becomes visible, whatever `synchronous_commit` says.
        (None, Some((xid, is_at_once))) => {
            let end = source.end_of_log().await?;
            (is_at_once || !source.has_rows(known.oid).await?).then_some(Truncation::Awaited(xid, end))
        }
        (unchanged, _) => unchanged,
    })
}

/// For an awaited TRUNCATE that has not come. Rows from before it show that the files were only copied, as by VACUUM FULL.
/// But such a copy counts its rows, so a file without a count settles it.
pub async fn of_unsent_truncation(
    (known, xid): (&SubscribedTable, u32),
    publications: &[String],
    look: &Look,
    source: &mut Connection,
) -> Result<Option<Drift>> {
    let mut parts = look.tables.get(&known.oid).into_iter().flat_map(|it| &it.parts);
    let is_uncounted =
        parts.any(|it| it.class_xid == xid && ![0, it.seen.oid].contains(&it.seen.file) && it.rows_sign < 0);
    let is_missed = source.sends_truncates_of(known.oid, publications).await?
        && (is_uncounted || !source.has_rows_before(known.oid, xid).await?);
    let message = format!("a partition of the source's table \"{}\" was truncated", known.name);
    Ok(is_missed.then(|| Drift::lasting(known.oid, message, Some(xid))))
}

async fn of_columns(
    known: &SubscribedTable,
    (old, now): (&Baseline, &Seen),
    parts: &Parts<'_>,
    source: &mut Connection,
    ours: &Snapshot,
) -> Result<Vec<Drift>> {
    let (oid, table, mut drifts) = (known.oid, &known.name, Vec::new());
    let mut lasting = |what: String, xid| drifts.push(Drift::lasting(oid, what, xid));
    let toasts =
        parts.iter().filter_map(|&(old, now)| Some((old.filter(|it| it.file != now.seen.file)?.toast, now.seen.toast)));
    let may_be_rewritten = toasts.clone().any(|(old, new)| old == 0 || old != new);
    let is_rewritten = toasts.clone().any(|(old, new)| old != 0 && new != 0 && old != new);
    let followed = BTreeSet::from_iter(known.columns.iter().map(|it| it.name.as_str()));
    let is_followed = |it: &SeenColumn| followed.contains(it.column.name.as_str());
    let by_name = BTreeMap::from_iter(old.columns.iter().map(|it| (it.column.name.as_str(), it)));
    let by_number = BTreeMap::from_iter(old.columns.iter().map(|it| (it.number, it)));
    let type_of = |it: &SeenColumn| (it.column.type_oid, it.column.type_modifier);
    // Whether another column's rewrite has touched its definition. A change of a type does so with the columns after it, and any
    // rewrite with those that were added with a constant default.
    let is_explained = |suspect: &SeenColumn, is_touched_by_any: bool| {
        now.columns.iter().filter(|(it, _)| it.number != suspect.number).any(|(it, filling)| {
            let is_retyped = by_number.get(&it.number).is_some_and(|old| type_of(old) != type_of(it));
            let is_added = *filling == Filling::Unsent && !by_number.contains_key(&it.number);
            is_retyped && it.number < suspect.number && !is_before(it.xid, suspect.xid)
                || is_touched_by_any && it.xid == suspect.xid && (is_retyped || is_added)
        })
    };
    let mut retyped = Vec::new();
    for (new, filling) in &now.columns {
        let (name, before) = (&new.column.name, by_number.get(&new.number));
        if is_followed(new) && by_name.get(name.as_str()).is_some_and(|old| old.number != new.number) {
            let what = format!(
                "column \"{name}\" of the source's table \"{table}\" has been replaced by another of that name"
            );
            lasting(what, Some(new.xid));
            continue;
        }
        let is_written = match before {
            _ if !may_be_rewritten || *filling == Filling::Unsent || new.has_missing => false,
            Some(old) if old.xid == new.xid => false,
            Some(old) if type_of(old) != type_of(new) => {
                retyped.extend(is_followed(new).then_some(new));
                false
            }
            Some(old) if is_rewritten || !old.has_missing => !is_explained(new, old.has_missing),
            None if *filling == Filling::Default => true,
            // It may have been TRUNCATE or VACUUM FULL. The rows tell, unless the definition has changed again since.
            _ => !is_explained(new, true) && (is_before(now.xid, new.xid) || source.has_rows_of(oid, new.xid).await?),
        };
        if is_written {
            lasting(format!("column \"{name}\" of the source's table \"{table}\" was rewritten"), Some(new.xid));
        }
    }
    for new in retyped {
        let ours = relations::local_columns(ours, table).unwrap_or_default();
        let error = relations::check_retyped(table, &new.column, &ours).err();
        drifts.extend(error.map(|error| Drift { oid, error, xid: Some(new.xid), lasts: false }));
    }
    Ok(drifts)
}

/// For a partition that a transaction has written to which `look` has seen. If it is gone, it may never have been in a baseline.
pub fn of_written_partition(known: &SubscribedTable, partition: u32, commit: Lsn, look: &Look) -> Option<Drift> {
    let is_gone = look.tables.get(&known.oid)?.parts.iter().all(|part| part.seen.oid != partition);
    let message = format!("a partition of the source's table \"{}\" was detached or dropped", known.name);
    (is_gone && commit >= known.baseline.as_ref()?.since && !look.leaves_out_truncates)
        .then(|| Drift::lasting(known.oid, message, None))
}

/// Finds a name that stands for another table than before, on one side only.
fn of_names(known: &SubscribedTable, local: Option<TableId>, look: &Look, ours: &Snapshot) -> Result<Option<Drift>> {
    let Some(named) = relations::local_id(ours, &known.name)?.filter(|_| local.is_some()) else { return Ok(None) };
    let drift = |error, xid| Drift { oid: known.oid, error, xid, lasts: false };
    if Some(named) == local {
        let usurper = look.tables.iter().find(|(oid, it)| **oid != known.oid && it.name == known.name);
        return Ok(usurper.map(|(_, it)| drift(relations::replaced(&known.name), Some(it.xid))));
    }
    let has_followed = match look.tables.get(&known.oid) {
        Some(now) => relations::local_id(ours, &now.name)? == local,
        None => true,
    };
    Ok((!has_followed).then(|| drift(relations::replaced_here(&known.name), None)))
}

/// For a table whose rows are in `local`. It remembers the followed columns that are gone, in case their names come back.
pub fn baseline(known: &SubscribedTable, now: Option<&Seen>, local: Option<TableId>, since: Lsn) -> Box<Baseline> {
    let Some(now) = now else { return Box::new(Baseline { local, since, ..Baseline::default() }) };
    let mut gone = BTreeSet::from_iter(known.columns.iter().map(|it| &it.name));
    now.columns.iter().for_each(|(it, _)| _ = gone.remove(&it.column.name));
    let remembered = known.baseline.iter().flat_map(|it| &it.columns).filter(|it| gone.contains(&it.column.name));
    let columns = remembered.chain(now.columns.iter().map(|(it, _)| it)).cloned().collect();
    Box::new(Baseline {
        local,
        columns,
        parts: now.parts.iter().map(|it| it.seen).collect(),
        since,
        ..Baseline::default()
    })
}

/// For a table whose rows are right as of `look`, in ours of its name.
pub fn first_baseline(table: &SubscribedTable, look: &Look, ours: &Snapshot) -> Result<Box<Baseline>> {
    Ok(baseline(table, look.tables.get(&table.oid), relations::local_id(ours, &table.name)?, look.end))
}
