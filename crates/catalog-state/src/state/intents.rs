//! An intent's life: it begins, and then ends once, with a commit or an abort.

use std::io;

use model::{Error, FullName, Result, SqlState};

use super::{
    Changes, Fault, Outcome, State,
    commit::Commit,
    definitions,
    draft::Draft,
    keys,
    manifests::{self},
    objects::{NEWEST, ObjectKey, Overlay},
    parts, rights,
    room::Budget,
    rows::{ReadRows, Rows, Space},
};
use crate::{IntentId, change::conflict};

/// The tables and views that one version drops. The edits of each table list all shards.
pub(super) const DROPPED_AT_ONCE: usize = 64;

/// A writer that lost the answer to its commit asks again within seconds, long before this many more writes have begun.
pub const REMEMBERED_OUTCOMES: u64 = 1 << 16;

/// Whether a commit was refused only for now. Its writer can do what the refusal asks for, and commit again.
pub fn leaves_intent_open(refusal: &Error) -> bool {
    use SqlState as S;
    [S::STALE_HOLDERS, S::UNCHECKED_DELETIONS, S::TOO_MUCH_INLINED, S::UNCHECKED_KEYS, S::NOT_ITS_TURN]
        .contains(&refusal.state)
}

impl State {
    pub(super) fn begin_write(&mut self, rows: &mut Rows) -> io::Result<IntentId> {
        self.settle(rows)?;
        let intents = &mut self.ledger.intents;
        intents.last.0 += 1;
        intents.open.insert(intents.last);
        if let Some(forgotten) = intents.last.0.checked_sub(REMEMBERED_OUTCOMES) {
            rows.erase(&Space::Outcome.key([forgotten]))?;
        }
        Ok(intents.last)
    }

    /// The changes may be too many for memory. So they are read twice, a part at a time: to be checked, and to be written.
    pub(super) fn commit(&mut self, rows: &mut Rows, intent: IntentId, changes: &Changes) -> Result<u64, Fault> {
        if !self.ledger.intents.open.contains(&intent) {
            let forgotten =
                || Err(Error::new(SqlState::COMPLETION_UNKNOWN, "the outcome of this write is no longer known"));
            return Ok(rows.read::<Outcome>(&Space::Outcome.key([intent.0]))?.unwrap_or_else(forgotten)?);
        }
        let mut check = Commit::new(&self.records, self.limits, intent);
        let (added, base) = (check.add_all(rows, changes, |_, _| Ok(())), &self.records);
        // The deletions came before any change that was refused, so their refusal goes first.
        let checked = check.compare_deletions(rows).and(added).and_then(|()| {
            if check.stage.iter().chain(&check.owner).any(|other| !self.ledger.intents.open.contains(other)) {
                return Err(conflict("the transaction was given up because its coordinator fell silent").into());
            }
            definitions::check_views(rows, &check.draft.objects, &check.dropped_views, self.cluster_version())?;
            if self.cluster_version() >= model::ClusterVersion::V4 {
                super::dependencies::check(rows, &check.draft.objects, check.stage.is_some())?;
            }
            super::holds::check(rows, intent, &check, |it| self.ledger.intents.open.contains(&it))?;
            keys::check(rows, intent, &check, self.cluster_version(), |it| self.ledger.intents.open.contains(&it))?;
            rights::check_roles(rows, &self.records, &check.draft, check.stage.is_some())?;
            let usage = self.ledger.usage.after(rows, &check.draft.objects, self.limits)??;
            Ok((usage, Budget::after(rows, base, &check)?))
        });
        let outcome = match Fault::sort(checked)? {
            Ok((usage, mut budget)) => {
                let (history, start_over) = (super::history::Plan::of(rows, &check, &mut budget)?, check.start_over());
                budget.record(rows)?;
                let last_table = model::TableId(self.ledger.last_table);
                let checked_at = self.records.version;
                let spares = self.follow_plan(rows, &history)?;
                // The pass that writes cannot turn back, and a refusal there would stop every voter at every replay.
                if self.records.version > checked_at
                    && self.cluster_version() >= model::ClusterVersion::V10
                    && let Err(refusal) = Fault::sort(start_over(&self.records).add_all(rows, changes, |_, _| Ok(())))?
                {
                    let outcome = Err(conflict(&refusal.message));
                    self.end(rows, intent, &outcome)?;
                    return Ok(outcome?);
                }
                self.ledger.usage = usage;
                let mut commit = start_over(&self.records);
                let (version, listings) = (commit.version(), &mut self.ledger.listings);
                let write =
                    |rows: &mut Rows, edit| manifests::edit(rows, edit, version).map(|added| *listings += added);
                Fault::sort(commit.add_all(rows, changes, write))?.map_err(io::Error::other)?;
                if self.cluster_version() >= model::ClusterVersion::V10 {
                    super::dropped::record(rows, &mut commit, last_table)?;
                }
                let draft = commit.draft;
                self.last_begun.0 = history.record(rows, version)?;
                self.publish(rows, draft)?;
                let committed = self.records.version;
                // Only now, since the commit may have cloned one of them.
                spares.into_iter().try_for_each(|replaced| self.drop_spare(rows, replaced))?;
                Ok(committed.0)
            }
            Err(refusal) if leaves_intent_open(&refusal) => {
                if self.cluster_version() >= model::ClusterVersion::V4 {
                    keys::take_free_turns(rows, intent, &check.turns, |it| self.ledger.intents.open.contains(&it))?;
                }
                check.hold.map(|hold| super::holds::take(rows, intent, hold)).transpose()?;
                return Err(refusal.into());
            }
            // The intent ends, or a delayed duplicate of this commit could succeed after its writer reported the failure.
            Err(refusal) => Err(refusal),
        };
        self.end(rows, intent, &outcome)?;
        Ok(outcome?)
    }

    pub(super) fn abort(&mut self, rows: &mut Rows, intents: Vec<IntentId>) -> io::Result<()> {
        let aborted = Err(conflict("the write was given up because its coordinator fell silent"));
        intents.into_iter().try_for_each(|intent| self.end(rows, intent, &aborted))
    }

    fn end(&mut self, rows: &mut Rows, intent: IntentId, outcome: &Outcome) -> io::Result<()> {
        if self.ledger.intents.open.remove(&intent) {
            rows.write(&Space::Outcome.key([intent.0]), outcome)?;
            parts::forget(rows, intent)?;
            self.discard_stage(rows, intent)?;
            self.discard_temporary_schema(rows, intent)?;
        }
        Ok(())
    }

    /// Drops all that the intent has marked, if it is a stage that was not published.
    fn discard_stage(&mut self, rows: &mut Rows, stage: IntentId) -> io::Result<()> {
        let unchanged = Overlay::default();
        if unchanged.over(rows, NEWEST).get(&ObjectKey::Stage(stage))?.is_none() {
            return Ok(());
        }
        let mut marks = unchanged.over(rows, NEWEST).marks_of(stage).collect::<io::Result<Vec<_>>>()?;
        marks.push(ObjectKey::Stage(stage));
        for marks in marks.chunks(DROPPED_AT_ONCE) {
            let mut commit = Commit::new(&self.records, self.limits, stage);
            for mark in marks {
                match mark {
                    ObjectKey::Staged(schema, None) => {
                        rights::forget_acl(rows, &mut commit.draft.objects, schema)?;
                        commit.draft.objects.remove(ObjectKey::Schema(schema.clone()))
                    }
                    ObjectKey::Staged(schema, Some(name)) => {
                        let name = FullName::new(schema, name);
                        let table = unchanged.over(rows, NEWEST).table_id(&ObjectKey::TableName(name.clone()))?;
                        if let Some(id) = table {
                            Fault::sort(commit.drop_table(rows, id))?.map_err(io::Error::other)?;
                        }
                        // A materialized view is both.
                        if table.is_none() || unchanged.over(rows, NEWEST).view(&name)?.is_some() {
                            commit.draft.objects.remove(ObjectKey::View(name));
                        }
                    }
                    _ => {}
                }
                commit.draft.objects.remove(mark.clone());
            }
            self.publish_drops(rows, commit.draft)?;
        }
        Ok(())
    }

    /// For a draft that no client has asked for, and that only removes things.
    pub(super) fn publish_drops(&mut self, rows: &mut Rows, mut draft: Draft) -> io::Result<()> {
        super::counters::drop_unused(rows, &mut draft.objects)?;
        self.ledger.usage = self.ledger.usage.after(rows, &draft.objects, self.limits)?.map_err(io::Error::other)?;
        self.publish(rows, draft)?;
        Ok(())
    }
}
