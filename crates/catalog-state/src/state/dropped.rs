//! What an UNDROP must know beyond a table's rows: the name that it was dropped under, what went with it, and whether a
//! later drop of that name has left nothing to bring back (journal 3450).
//!
//! `history` keeps the rows as they were before the commit. This completes those states in the commit's own version.

use std::{
    collections::{BTreeMap, BTreeSet},
    io,
    sync::Arc,
};

use model::{
    Counter, FullName, Table, TableId, Version, View,
    acl::Acl,
    dependencies::Reference,
    history::{Ending, KeptPartition, PastNotes, PastState},
    role::RoleId,
};

use super::{
    Fault, State,
    commit::Commit,
    counters,
    draft::Draft,
    history::{Disowned, has_history, without_role},
    objects::{self, Kind, NEWEST, Object, ObjectKey, Objects, Overlay},
    rows::{ReadRows, Rows},
};
use crate::{Change, change::conflict};

/// The tables and partitions that a transaction has dropped, in that order.
#[derive(Clone, Default)]
pub struct Drops(Vec<Dropped>);

/// As it was at that point of the transaction.
#[derive(Clone)]
struct Dropped {
    origin: TableId,
    name: FullName,
    acl: Option<Arc<Acl>>,
    /// None for a partition.
    table: Option<Arc<Table>>,
}

impl Drops {
    /// `objects` are those from before the change.
    pub fn of<R: ReadRows>(change: &Change, objects: &Objects<R>) -> io::Result<Self> {
        let dropped = match change {
            Change::DropTable(id) => objects.table(*id)?.filter(|it| has_history(it)).map(|table| Dropped {
                origin: table.origin,
                name: table.full_name(),
                acl: table.properties.acl.clone(),
                table: Some(table),
            }),
            Change::DropView(name) => objects.view(name)?.filter(|it| it.parent().is_some()).and_then(|view| {
                Some(Dropped { origin: view.id?, name: name.clone(), acl: view.properties.acl.clone(), table: None })
            }),
            _ => None,
        };
        Ok(Self(Vec::from_iter(dropped)))
    }

    pub fn append(&mut self, later: Self) {
        self.0.extend(later.0);
    }

    /// Whether one of them was dropped under this name. `changes` are all of the transaction's.
    pub fn has(&self, name: &FullName, changes: &Overlay) -> bool {
        self.gone(changes).iter().any(|it| it.name == *name)
    }

    /// The last drop of each, the latest first. A rewrite, an ATTACH, a DETACH and a partition's rename drop one only to
    /// make it again.
    fn gone(&self, changes: &Overlay) -> Vec<&Dropped> {
        let mut seen = BTreeSet::from_iter(changes.changes().filter_map(|change| match change {
            (ObjectKey::TableOrigin(origin), Some(_)) => Some(*origin),
            (ObjectKey::View(_), Some(Object::View(view))) => view.id,
            _ => None,
        }));
        self.0.iter().rev().filter(|it| seen.insert(it.origin)).collect()
    }
}

impl<R: ReadRows> Objects<'_, R> {
    pub fn past_notes(&self, state: TableId) -> io::Result<Option<Arc<PastNotes>>> {
        Ok(if let Some(Object::PastNotes(it)) = self.get(&ObjectKey::PastNotes(state))? { Some(it) } else { None })
    }

    fn owner_in(&self, state: TableId) -> io::Result<Option<RoleId>> {
        Ok(self
            .get(&ObjectKey::PastDefinition(state))?
            .and_then(Object::into_table)
            .map(|it| it.properties.acl().owner))
    }

    fn has_relation(&self, origin: TableId) -> io::Result<bool> {
        Ok(self.get(&ObjectKey::TableOrigin(origin))?.is_some() || self.get(&ObjectKey::ViewId(origin))?.is_some())
    }
}

/// A dropped table that cannot come back. No UNDROP may give an earlier one in its place.
struct Loss {
    origin: TableId,
    /// That of the first state which was dropped later.
    before: TableId,
    /// Its owner, if it was purged. A purge leaves the tables of other owners as they are.
    purger: Option<RoleId>,
    /// It came back and went again in one transaction, so its last state is still true.
    is_unchanged: bool,
}

/// For a commit that has passed its checks. The states that it has kept are those with ids above `last_table`.
pub(super) fn record(rows: &Rows, commit: &mut Commit, last_table: TableId) -> io::Result<()> {
    let unchanged = Overlay::default();
    let before = unchanged.over(rows, NEWEST);
    let gone = commit.drops.gone(&commit.draft.objects);
    let by_origin = BTreeMap::from_iter(gone.iter().map(|&it| (it.origin, it)));
    let (mut kept, mut last) = (BTreeMap::new(), ObjectKey::Past(last_table));
    while !gone.is_empty()
        && let Some((key, Object::Past(state))) = before.next(Kind::Past, Some(&last))?
    {
        kept.insert(state.origin, state);
        last = key;
    }
    let (draft, mut losses, mut names) = (&mut commit.draft.objects, BTreeMap::<_, Vec<_>>::new(), BTreeSet::new());
    let first_new = TableId(last_table.0 + 1);
    for dropped in &gone {
        let is_last_of_name = names.insert(&dropped.name);
        if let Some(state) = kept.remove(&dropped.origin) {
            complete(rows, draft, state.clone(), &by_origin, &commit.disowned)?;
            // The ids of one commit's states do not follow the order of its drops.
            if !is_last_of_name {
                let loss = Loss { origin: dropped.origin, before: first_new, purger: None, is_unchanged: false };
                losses.entry(dropped.name.clone()).or_default().push(loss);
            }
        } else {
            let purger = commit.purged.contains(&dropped.origin).then(|| dropped.acl.clone().unwrap_or_default().owner);
            let is_unchanged = !before.has_relation(dropped.origin)?;
            let loss = Loss { origin: dropped.origin, before: first_new, purger, is_unchanged };
            losses.entry(dropped.name.clone()).or_default().push(loss);
        }
    }
    renew_kept_sequences(rows, draft, &commit.disowned)?;
    let (mut given_up, mut attached) = (Vec::new(), BTreeSet::new());
    for change in draft.changes() {
        match change {
            (key @ ObjectKey::Past(_), None) if let Some(Object::Past(state)) = before.get(key)? => {
                given_up.push(state)
            }
            (ObjectKey::View(_), Some(Object::View(view))) if let Some(id) = view.id => {
                attached.extend(before.get(&ObjectKey::TableOrigin(id))?.map(|_| id))
            }
            _ => {}
        }
    }
    given_up.retain(|state| state.ended_by == Ending::Drop);
    if losses.is_empty() && given_up.is_empty() && attached.is_empty() {
        return Ok(());
    }
    let states = before.past_states()?;
    let drops = || states.iter().filter(|state| state.ended_by == Ending::Drop);
    let last_drops = BTreeMap::from_iter(drops().map(|state| (state.origin, state.id)));
    for PastState { id, origin, name, .. } in given_up {
        let was_superseded = before.past_notes(id)?.is_some_and(|it| it.is_superseded);
        if last_drops.get(&origin) == Some(&id) && !before.has_relation(origin)? && !was_superseded {
            let purger = if commit.purged.contains(&origin) { before.owner_in(id)? } else { None };
            losses.entry(name).or_default().push(Loss { origin, before: id, purger, is_unchanged: false });
        }
    }
    let changed = BTreeSet::from_iter(losses.values().flatten().filter(|it| !it.is_unchanged).map(|it| it.origin));
    for state in drops() {
        let mut is_superseded = changed.contains(&state.origin);
        for loss in losses.get(&state.name).into_iter().flatten() {
            is_superseded |= state.id < loss.before
                && state.origin != loss.origin
                && (loss.purger.is_none() || loss.purger == before.owner_in(state.id)?);
        }
        if is_superseded {
            supersede(rows, draft, state.id)?;
        }
    }
    let mut earlier = states.iter().filter(|state| attached.contains(&state.origin));
    earlier.try_for_each(|state| note(rows, draft, state.id, |notes| notes.is_before_attach = true))
}

/// Several dropped tables may keep one sequence. Once one has brought it back, the others' copies are out of date, so each
/// drop of it renews them all.
fn renew_kept_sequences(rows: &Rows, draft: &mut Overlay, disowned: &[Disowned]) -> io::Result<()> {
    let (unchanged, mut ended) = (Overlay::default(), BTreeMap::new());
    let before = unchanged.over(rows, NEWEST);
    for change in draft.changes() {
        if let (ObjectKey::TableOrigin(origin), None) = change
            && let Some(mut sequence) = ended_sequence(rows, draft, *origin)?
        {
            disowned.iter().for_each(|&it| disown(&mut sequence.0.properties.acl, it));
            ended.insert(*origin, sequence);
        }
    }
    if ended.is_empty() {
        return Ok(());
    }
    before.past_states()?.iter().filter(|state| state.ended_by == Ending::Drop).try_for_each(|state| {
        note(rows, draft, state.id, |notes| {
            for kept in &mut notes.sequences {
                if let Some(last) = ended.get(&kept.0.origin) {
                    kept.clone_from(last);
                }
            }
        })
    })
}

/// None unless this is a named sequence that the draft drops.
fn ended_sequence(rows: &Rows, draft: &Overlay, origin: TableId) -> io::Result<Option<(Table, Counter)>> {
    let sequence = Overlay::default().over(rows, NEWEST).table_by_origin(origin)?;
    if let Some(sequence) = sequence.filter(|it| it.properties.is_sequence)
        && let Some(counter) = sequence.properties.counters().next()
        && draft.over(rows, NEWEST).table_by_origin(origin)?.is_none()
    {
        return Ok(Some((Table::clone(&sequence), counters::count(rows, counter)?)));
    }
    Ok(None)
}

fn supersede(rows: &Rows, draft: &mut Overlay, state: TableId) -> io::Result<()> {
    note(rows, draft, state, |notes| {
        (notes.is_superseded, notes.partitions, notes.sequences) = (true, Vec::new(), Vec::new());
    })
}

/// It passes over a state that the draft drops.
fn note(rows: &Rows, draft: &mut Overlay, state: TableId, edit: impl FnOnce(&mut PastNotes)) -> io::Result<()> {
    let objects = draft.over(rows, NEWEST);
    let old = objects.past_notes(state)?.unwrap_or_default();
    let mut new = PastNotes::clone(&old);
    edit(&mut new);
    if new != *old && objects.is_past(state)? {
        draft.put(ObjectKey::PastNotes(state), Object::PastNotes(new.into()));
    }
    Ok(())
}

/// Gives the state that a drop has ended the table's last name and rights, its partitions and its sequences.
fn complete(
    rows: &Rows,
    draft: &mut Overlay,
    mut state: PastState,
    gone: &BTreeMap<TableId, &Dropped>,
    disowned: &[Disowned],
) -> io::Result<()> {
    let (unchanged, id, key) = (Overlay::default(), state.id, ObjectKey::PastDefinition(state.id));
    let before = unchanged.over(rows, NEWEST);
    let (Some(kept), Some(dropped)) = (before.get(&key)?.and_then(Object::into_table), gone.get(&state.origin)) else {
        return Ok(());
    };
    let mut table = as_dropped(&kept, dropped);
    disowned.iter().for_each(|&it| disown(&mut table.properties.acl, it));
    let mut notes = PastNotes::default();
    let parent = kept.properties.partitioned.as_ref().map(|_| Reference::Id(kept.origin));
    let mut committed_names = Vec::new();
    for name in before.referring(&parent.into_iter().collect())? {
        if let Some(view) = before.view(&name)?.filter(|view| view.parent() == Some(kept.origin)) {
            notes.partitions.push(kept_partition(&view, &kept, view.id.and_then(|id| gone.get(&id).copied())));
            committed_names.push(name);
        }
    }
    // One may have taken the name of another that was dropped first.
    if BTreeSet::from_iter(notes.partitions.iter().map(|it| &it.name)).len() < notes.partitions.len() {
        notes.partitions.iter_mut().zip(committed_names).for_each(|(partition, name)| partition.name = name);
    }
    let drawn_from = kept.properties.drawn_from.values().map(|sequence| &sequence.origin);
    for &origin in BTreeSet::from_iter(drawn_from.chain(kept.properties.owned_sequences.keys())) {
        notes.sequences.extend(ended_sequence(rows, draft, origin)?);
    }
    disowned.iter().for_each(|&it| notes.acls_mut().for_each(|acl| disown(acl, it)));
    if table != *kept {
        draft.put(key, Object::Table(table.into()));
    }
    if state.name != dropped.name {
        state.name = dropped.name.clone();
        draft.put(ObjectKey::Past(id), Object::Past(state));
    }
    note(rows, draft, id, |empty| *empty = notes)
}

/// The definition that fits the committed rows, with the name and the rights that the table had at its drop.
fn as_dropped(kept: &Table, dropped: &Dropped) -> Table {
    let FullName { schema, name } = dropped.name.clone();
    let mut table = Table { schema, name, ..kept.clone() };
    for &at in kept.properties.sequences.keys() {
        if table.sequence_name(at) != kept.sequence_name(at) {
            table.properties.sequence_names.insert(at, kept.sequence_name(at));
        }
    }
    let own = &mut table.properties;
    match &dropped.table {
        Some(last) if last.columns == kept.columns => {
            (own.acl, own.row_security) = (last.properties.acl.clone(), last.properties.row_security.clone())
        }
        Some(last) if (&last.properties.acl, &last.properties.row_security) == (&own.acl, &own.row_security) => {}
        // Its last grants and policies are of other columns.
        _ => own.acl = Some(Acl::owned_by(dropped.acl.clone().unwrap_or_default().owner).into()),
    }
    table
}

fn kept_partition(view: &View, parent: &Table, dropped: Option<&Dropped>) -> KeptPartition {
    let (names, mut properties) = (view.columns.iter().map(|it| &it.name), view.properties.clone());
    let has_own_order = !names.clone().eq(parent.visible().map(|(_, it)| &it.name));
    if let Some(dropped) = dropped {
        properties.acl.clone_from(&dropped.acl);
    }
    let name = dropped.map_or(&view.name, |it| &it.name).clone();
    KeptPartition { name, columns: names.filter(|_| has_own_order).cloned().collect(), properties }
}

fn disown(acl: &mut Option<Arc<Acl>>, (role, heir): Disowned) {
    let old = acl.clone().unwrap_or_default();
    if let Some(new) = Some(without_role(&old, role, heir)).filter(|new| *new != *old) {
        *acl = Some(new.into());
    }
}

impl State {
    /// For the partitions and the sequences of a dropped table.
    pub(super) fn disown_notes(&mut self, rows: &mut Rows, state: TableId, disowned: Disowned) -> io::Result<()> {
        let mut draft = Draft::default();
        note(rows, &mut draft.objects, state, |notes| notes.acls_mut().for_each(|acl| disown(acl, disowned)))?;
        self.publish(rows, draft)
    }
}

fn has_changed(rows: &Rows, key: &ObjectKey, since: Version) -> io::Result<bool> {
    Ok(objects::entry(rows, key, NEWEST)?.is_some_and(|(_, made, _)| made > since))
}

/// `Premise::StillDropped`.
pub(super) fn check_still_dropped(rows: &Rows, id: TableId, since: Version) -> Result<(), Fault> {
    let unchanged = Overlay::default();
    let objects = unchanged.over(rows, NEWEST);
    let Some(Object::Past(state)) = objects.get(&ObjectKey::Past(id))? else {
        return Err(conflict("the dropped table is no longer kept").into());
    };
    let notes = objects.past_notes(id)?.unwrap_or_default();
    let origins = notes.sequences.iter().map(|(sequence, _)| sequence.origin).chain([state.origin]);
    let own = [ObjectKey::PastDefinition(id), ObjectKey::PastNotes(id), ObjectKey::TableName(state.name.clone())];
    for key in origins.map(ObjectKey::TableOrigin).chain(own) {
        if has_changed(rows, &key, since)? {
            let message = format!("another statement has changed what \"{}\" would come back as", state.name);
            return Err(conflict(&message).into());
        }
    }
    Ok(())
}

/// `Premise::NothingBroughtBack`.
pub(super) fn check_nothing_brought_back(rows: &Rows, role: RoleId, since: Version) -> Result<(), Fault> {
    let unchanged = Overlay::default();
    let (now, then) = (unchanged.over(rows, NEWEST), unchanged.over(rows, since));
    for state in then.past_states()?.into_iter().filter(|state| state.ended_by == Ending::Drop) {
        let Some(table) = now.table_by_origin(state.origin)? else { continue };
        let mut notes = Arc::unwrap_or_clone(then.past_notes(state.id)?.unwrap_or_default());
        let mut acls = notes.acls_mut().map(|acl| acl.take().unwrap_or_default()).chain([table.properties.acl()]);
        if !then.has_relation(state.origin)? && acls.any(|acl| acl.roles().any(|it| it == role)) {
            return Err(conflict(&format!("table \"{}\" was brought back by another statement", state.name)).into());
        }
    }
    Ok(())
}
