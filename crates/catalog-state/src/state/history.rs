//! Which states of tables are kept, and from when until when each has held (journal 3120).
//!
//! If a commit ends a state that is worth keeping, and the voters have room for it, a version just before its own
//! clones the table under a name that no statement can find. Moves, splits and repairs treat that clone like any table.

use std::{
    collections::{BTreeMap, BTreeSet},
    io,
    ops::Range,
    sync::Arc,
};

use itertools::Itertools;
use model::{
    CounterId, Properties, Table, TableId, Version,
    acl::Acl,
    history::{Ending, PastState},
    role::{CLUSTER, RoleId},
    temporary::is_temporary,
};
use serde::{Deserialize, Serialize};

use super::{
    State, clones,
    commit::Commit,
    counters,
    draft::Draft,
    effects::Begun,
    moments::Moment,
    objects::{self, Kind, NEWEST, Object, ObjectKey, Objects, Overlay},
    room::Budget,
    rows::{ReadRows, Rows, Space},
    spare_states::{self, Spare},
};
use crate::{Churn, DERIVED_SCHEMA};

/// A write is large if it deletes one row in this many, or adds one for each so many. Keeping a state costs a listing for
/// each segment, so the cost stays in proportion to the write. Loads in a row double a table only a few times.
const DELETED_ONE_IN: u64 = 10;
const ADDED_ONE_IN: u64 = 2;

/// Every write to a tiny table is large by that measure. One of fewer rows than this takes from the table's allowance.
const LEAST_ROWS: u64 = 1000;

/// The allowance for lesser changes: so many states at once, and then one for each pause.
const ALLOWED_AT_ONCE: i64 = 8;
const PAUSE_MICROS: i64 = 600_000_000;

/// A table that gets only small writes has a state kept this often.
const ROUTINE_MICROS: i64 = 3_600_000_000;

/// All commits wait while a state is kept. For a lesser change that must take no more than a few milliseconds.
const MOST_SEGMENTS_FOR_LESSER: u64 = 1024;
const MOST_INLINED_BYTES_FOR_LESSER: u64 = 1 << 20;

/// A dropped table of fewer rows is quickly analyzed again, and its statistics might take more room than its rows.
pub(super) const LEAST_ROWS_FOR_STATISTICS: u64 = 100_000;

/// When a table's present state began.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Began {
    pub version: Version,
    pub micros: i64,
    /// The time at which its allowance is whole again.
    rested_at: i64,
}

/// None if it has not been written since history is kept.
pub fn began(rows: &impl ReadRows, table: TableId) -> io::Result<Option<Began>> {
    rows.read(&began_key(table))
}

fn began_key(table: TableId) -> Vec<u8> {
    Space::Began.key([table.0.into()])
}

/// Has the table's state begin no earlier than at this time, if it is still the one from that version.
pub(super) fn delay(rows: &mut Rows, table: TableId, version: Version, micros: i64) -> io::Result<()> {
    match began(rows, table)?.filter(|it| it.version == version && it.micros < micros) {
        Some(began) => rows.write(&began_key(table), &Began { micros, ..began }),
        None => Ok(()),
    }
}

/// For a table that is dropped.
pub(super) fn forget(rows: &mut Rows, table: TableId) -> io::Result<()> {
    spare_states::forget(rows, table)?;
    rows.erase(&began_key(table))
}

/// The version that dropped this past state, if that is above the GC watermark.
pub fn given_up_at(rows: &impl ReadRows, state: TableId) -> io::Result<Option<Version>> {
    Ok(objects::entry(rows, &ObjectKey::Past(state), NEWEST)?
        .and_then(|(_, version, it)| it.is_none().then_some(version)))
}

/// Whether the table holds a past state, or has done so since the GC watermark.
pub fn has_been_past(rows: &impl ReadRows, table: TableId) -> io::Result<bool> {
    Ok(objects::entry(rows, &ObjectKey::Past(table), NEWEST)?.is_some())
}

impl<R: ReadRows> Objects<'_, R> {
    /// The oldest first.
    pub fn past_states(&self) -> io::Result<Vec<PastState>> {
        let state = |(_, object)| if let Object::Past(state) = object { Some(state) } else { None };
        self.all(Kind::Past).filter_map_ok(state).collect()
    }

    pub fn is_past(&self, table: TableId) -> io::Result<bool> {
        Ok(self.get(&ObjectKey::Past(table))?.is_some())
    }
}

/// What a commit that has passed its checks means for history.
#[derive(Default)]
pub(super) struct Plan {
    now: Option<Moment>,
    /// The tables that get a new state, each with `Began::rested_at`.
    changed: Vec<(TableId, i64)>,
    /// Those whose states are kept, each with the time at which it began.
    kept: Vec<(TableId, Option<i64>, Ending)>,
    spares: BTreeMap<TableId, Spare>,
    disowned: Vec<Disowned>,
}

/// A role, and its heir.
pub(super) type Disowned = (RoleId, Option<RoleId>);

impl Plan {
    pub fn of(rows: &Rows, commit: &Commit, budget: &mut Budget) -> io::Result<Self> {
        // Nobody sees the tables of a stage before its last commit.
        let sent = commit.time.filter(|_| commit.stage.is_none());
        let now = sent.map(|sent| Moment::of(rows, sent, commit.decision.map(|it| it.time))).transpose()?;
        let mut plan = Self { now, ..Self::default() };
        plan.disowned.clone_from(&commit.disowned);
        for table in changed_tables(rows, commit)? {
            let Some(Moment { micros: now, .. }) = plan.now else {
                plan.changed.push((table, 0));
                continue;
            };
            let began = began(rows, table)?;
            let mut rested_at = began.map_or(now, |it| it.rested_at);
            let is_allowed = rested_at - now < ALLOWED_AT_ONCE * PAUSE_MICROS;
            let ending = match ending(rows, commit, table, now - rested_at >= ROUTINE_MICROS)? {
                Some(Worth::Always(ending)) => Some(ending),
                Some(Worth::IfAllowed(ending, _)) if is_allowed => {
                    rested_at = rested_at.max(now) + PAUSE_MICROS;
                    Some(ending)
                }
                Some(Worth::IfAllowed(_, Some(large)) | Worth::AsSpare(large)) if commit.decision.is_some() => {
                    plan.spares.extend(Spare::for_change(rows, table, large, now)?.map(|spare| (table, spare)));
                    plan.spares.contains_key(&table).then_some(Ending::Write)
                }
                _ => None,
            };
            if let Some(ending) = ending
                && budget.admits_state_of(
                    rows,
                    table,
                    ending,
                    plan.spares.get(&table).is_some_and(Spare::is_routine),
                )?
            {
                let in_effect = began.filter(|it| commit.in_effect.is_none_or(|through| it.version <= through));
                plan.kept.push((table, in_effect.map(|it| it.micros), ending));
            }
            plan.changed.push((table, rested_at));
        }
        Ok(plan)
    }

    /// Just before the commit's version is published.
    pub fn record(&self, rows: &mut Rows, version: Version) -> io::Result<Option<Begun>> {
        let Some(now) = self.now.filter(|_| !self.changed.is_empty()) else {
            return self.changed.iter().try_for_each(|&(table, _)| forget(rows, table)).map(|()| None);
        };
        for &(table, rested_at) in &self.changed {
            rows.write(&began_key(table), &Began { version, micros: now.latest, rested_at })?;
        }
        now.record(rows)?;
        Ok(Some(Begun { version, micros: now.latest, tables: self.changed.iter().map(|it| it.0).collect() }))
    }
}

/// Those that a query would find different afterwards. Compactions and flushes change none.
fn changed_tables(rows: &Rows, commit: &Commit) -> io::Result<BTreeSet<TableId>> {
    let (unchanged, mut tables) = (Overlay::default(), BTreeSet::new());
    let before = unchanged.over(rows, NEWEST);
    let looks_same = |old: &Table, new: &Table| old.visible().map(looks).eq(new.visible().map(looks));
    for change in commit.draft.objects.changes() {
        tables.extend(match change {
            (ObjectKey::Size(id), Some(Object::Size(size))) if size.written == commit.version() => Some(*id),
            (ObjectKey::Unflushed(id), Some(Object::Unflushed(it))) if it.written == commit.version() => Some(*id),
            (ObjectKey::Table(id), None) => Some(*id),
            (ObjectKey::Table(id), Some(Object::Table(new))) => {
                before.table(*id)?.is_none_or(|old| !looks_same(&old, new)).then_some(*id)
            }
            (ObjectKey::Staged(schema, Some(name)), None) => {
                before.table_id(&ObjectKey::TableName(model::FullName::new(schema, name)))?
            }
            _ => None,
        });
    }
    Ok(tables)
}

fn looks((at, column): (usize, &model::TableColumn)) -> (usize, &str, model::Type) {
    (at, &column.name, column.ty)
}

enum Worth {
    Always(Ending),
    /// With the change, if it is a large one.
    IfAllowed(Ending, Option<Churn>),
    AsSpare(Churn),
}

/// How the commit ends the table's state, if that may be worth keeping. For most small writes it reads no definition.
fn ending(rows: &Rows, commit: &Commit, id: TableId, is_due: bool) -> io::Result<Option<Worth>> {
    let (unchanged, draft) = (Overlay::default(), &commit.draft);
    let (before, after) = (unchanged.over(rows, NEWEST), draft.objects.over(rows, NEWEST));
    let (size, unflushed) = (before.size(id)?.unwrap_or_default(), before.unflushed(id)?.unwrap_or_default().tally);
    let live_rows = (size.stored_rows + unflushed.rows).saturating_sub(size.deleted_rows + unflushed.deleted);
    let in_files = match draft.objects.has(&ObjectKey::Churn(id)) {
        true => after.flushed_churn(id)?.since(before.flushed_churn(id)?).unwrap_or_default(),
        false => Churn::default(),
    };
    let Churn { added, deleted } = in_files + draft.inlined.tally(id).into();
    let is_large = deleted * DELETED_ONE_IN >= live_rows || added * ADDED_ONE_IN >= live_rows;
    let is_emptied = draft.objects.has(&ObjectKey::Size(id))
        && after.size(id)?.is_some_and(|size| size.truncated == commit.version())
        || deleted > 0 && draft.objects.has(&ObjectKey::PartitionEvents(id));
    let is_redefined = draft.objects.has(&ObjectKey::Table(id));
    if !(is_large || is_emptied || is_redefined || is_due) {
        return Ok(None);
    }
    let Some(old) = before.table(id)?.filter(|old| has_history(old) && !commit.purged.contains(&old.origin)) else {
        return Ok(None);
    };
    let is_cheap = size.segments <= MOST_SEGMENTS_FOR_LESSER && unflushed.bytes <= MOST_INLINED_BYTES_FOR_LESSER;
    let large = is_large.then_some(Churn { added, deleted });
    Ok(match after.table_by_origin(old.origin)? {
        // It has become a partition, and its rows are its parent's.
        None if after.view_by_id(old.origin)?.is_some() => None,
        None => Some(Worth::Always(Ending::Drop)),
        Some(_) if live_rows == 0 => None,
        Some(new) if new.id != id || !new.keeps_columns_of(&old) => Some(Worth::Always(Ending::Alter)),
        Some(_) if is_emptied => Some(Worth::Always(Ending::Truncate)),
        Some(_) if is_large && added.max(deleted) >= LEAST_ROWS => Some(Worth::Always(Ending::Write)),
        Some(_) if !is_cheap => large.map(Worth::AsSpare),
        Some(_) => Some(Worth::IfAllowed(if added + deleted == 0 { Ending::Alter } else { Ending::Write }, large)),
    })
}

/// What can be computed again has none, nor has what ends with a session.
pub(super) fn has_history(table: &Table) -> bool {
    let Table { schema, properties, .. } = table;
    properties.is_of_table() && properties.materialized.is_none() && schema != DERIVED_SCHEMA && !is_temporary(schema)
}

pub(super) fn without_role(acl: &Acl, role: RoleId, heir: Option<RoleId>) -> Acl {
    let mut acl = acl.clone();
    match heir {
        Some(heir) if acl.owner == role => acl.hand_to(heir),
        Some(_) => {}
        None if acl.owner == role => acl.hand_to(CLUSTER),
        None => acl.retain(|it| it.grantee != role && it.grantor != role),
    }
    acl
}

impl State {
    /// Publishes the versions that come before the commit's own. They only add to what it was checked against. Returns the
    /// spare states that are replaced.
    pub(super) fn follow_plan(&mut self, rows: &mut Rows, plan: &Plan) -> io::Result<Vec<TableId>> {
        plan.now.map_or(Ok(()), |now| self.follow_step_back(rows, now))?;
        self.keep_states(rows, plan)?;
        plan.disowned.iter().try_for_each(|&disowned| self.disown(rows, disowned))?;
        Ok(plan.kept.iter().filter_map(|(table, ..)| plan.spares.get(table)?.replaced()).collect())
    }

    /// It holds one definition in memory at a time.
    fn disown(&mut self, rows: &mut Rows, (role, heir): Disowned) -> io::Result<()> {
        let states = Overlay::default().over(rows, NEWEST).past_states()?;
        for state in states.iter().filter(|state| state.ended_by == Ending::Drop) {
            self.disown_notes(rows, state.id, (role, heir))?;
            let (mut draft, key) = (Draft::default(), ObjectKey::PastDefinition(state.id));
            let Some(mut table) = draft.objects.over(rows, NEWEST).get(&key)?.and_then(Object::into_table) else {
                continue;
            };
            let (old, acl) = (table.properties.acl(), without_role(&table.properties.acl(), role, heir));
            if acl != *old {
                Arc::make_mut(&mut table).properties.acl = Some(acl.into());
                draft.objects.put(key, Object::Table(table));
                self.publish(rows, draft)?;
            }
        }
        Ok(())
    }

    /// Publishes a version for each state that the commit is about to end.
    fn keep_states(&mut self, rows: &mut Rows, plan: &Plan) -> io::Result<()> {
        let Some(now) = plan.now else { return Ok(()) };
        for &(table, from, ended_by) in &plan.kept {
            let Some(table) = Overlay::default().over(rows, NEWEST).table(table)? else { continue };
            let (Range { start: from, end: until }, source) = (now.span_since(from), table.id);
            let (clone, mut draft) = (Arc::new(self.hidden_clone_of(&table)), Draft::default());
            let id = clone.id;
            draft.objects.create_table(clone.clone());
            clones::share_rows(rows, &self.records, &mut draft, (&table, id), self.next_version())?;
            for (_, change) in clones::counts(rows, &table, &clone)? {
                counters::set(rows, &mut draft.objects, &change)?;
            }
            // They are for an UNDROP. No node is told of them.
            let stored_rows = draft.objects.over(rows, NEWEST).size(id)?.unwrap_or_default().stored_rows;
            if ended_by == Ending::Drop
                && stored_rows >= LEAST_ROWS_FOR_STATISTICS
                && let Some(statistics) = objects::statistics(rows, table.id)?
            {
                objects::put_statistics(rows, id, &statistics)?;
            }
            let state = PastState { id, origin: table.origin, name: table.full_name(), from, until, ended_by };
            draft.objects.put(ObjectKey::Past(id), Object::Past(state));
            draft.objects.put(ObjectKey::PastDefinition(id), Object::Table(table));
            self.publish(rows, draft)?;
            plan.spares.get(&source).map_or(Ok(()), |spare| spare.record(rows, source, id))?;
        }
        Ok(())
    }

    /// It has what it takes to read the rows and to go on counting, and nothing that could hold up a user's statement.
    fn hidden_clone_of(&mut self, table: &Table) -> Table {
        let mut new_id = || {
            self.ledger.last_table += 1;
            self.ledger.last_table
        };
        let id = TableId(new_id());
        let Properties { hidden, missing_values, mut sequences, .. } = table.properties.clone();
        sequences.values_mut().for_each(|sequence| sequence.counter = Some(CounterId(new_id())));
        Table {
            id,
            origin: id,
            schema: DERIVED_SCHEMA.into(),
            name: format!("past state {id} of {}", table.name),
            columns: table.columns.clone(),
            distribution: table.distribution.clone(),
            properties: Properties { hidden, missing_values, sequences, ..Properties::default() },
        }
    }
}
