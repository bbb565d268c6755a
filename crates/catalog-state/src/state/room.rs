//! What a commit will take of the voters' disks, and whether it may (journal 3401).
//!
//! An entry that a voter has no room to apply stops it for good. So the leader tells each commit what the disks have left,
//! and whatever grows with a table and not with the commit's own size is weighed against that before anything is written.

use std::io;

use model::{Error, SqlState, Table, TableId, history::Ending};
use serde::{Deserialize, Serialize};

use super::{
    Fault,
    commit::Commit,
    draft::Draft,
    history::LEAST_ROWS_FOR_STATISTICS,
    manifests,
    objects::{self, NEWEST, Object, Overlay},
    rows::{ReadRows, Rows, Space},
};
use crate::{Decision, records::Records, segment::ManifestId};

/// A voter's disk has each row in the state and in the node's copy of it, on pages that are not full.
const DISK_BYTES_PER_BYTE: u64 = 3;

/// A drop is the way out of a full disk, so it gets no such margin. One of 5,800 listings took 1.7.
const DROP_BYTES_PER_BYTE: u64 = 2;

/// A listing has at most so many bytes. Tables are weighed exactly only if that much would not fit.
const MOST_LISTING_BYTES: u64 = 2048;

/// The keys of a listing, and the rows that lead to it.
const INDEX_BYTES: u64 = 128;

/// A drop of no more than this is never refused. It mostly fits into pages that the file has free.
const SMALL_DROP_BYTES: u64 = 1 << 20;

/// So little, or this part of the room, is small.
const SMALL_BYTES: u64 = 16 << 10;
const SMALL_ONE_IN: u64 = 2048;

/// Listings that can take no more than this part of the room are not read to be weighed.
const NEGLIGIBLE_ONE_IN: u64 = 1 << 16;

/// A state is worth its room if its files are so many times larger.
const WORTH_TIMES: u64 = 8;

/// The disks' figures are about this old, so what was written since counts against them.
const UNSEEN_HALVES_MICROS: i64 = 1_000_000;

/// A past state keeps its room for about this long even if it is given up at once, since old snapshots see it.
const HISTORY_HALVES_MICROS: i64 = 60_000_000;

/// What the latest commits have taken.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
struct Spent {
    unseen: Fading,
    on_history: Fading,
    on_spares: Fading,
}

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
struct Fading {
    bytes: u64,
    since: i64,
}

impl Fading {
    fn at(self, now: i64, halves_micros: i64) -> Self {
        match u32::try_from(now.saturating_sub(self.since).div_euclid(halves_micros)) {
            Ok(halvings @ ..64) => {
                Self { bytes: self.bytes >> halvings, since: self.since + i64::from(halvings) * halves_micros }
            }
            // The clock has gone back, or long has passed.
            Err(_) if now < self.since => Self { since: now, ..self },
            _ => Self { bytes: 0, since: now },
        }
    }
}

/// The room that is left for one commit and the past states that it ends.
pub(super) struct Budget<'a> {
    base: &'a Records,
    decision: Option<Decision>,
    /// None until something has been weighed.
    spent: Option<Spent>,
}

impl<'a> Budget<'a> {
    /// Refuses a commit that would not fit.
    pub fn after(rows: &Rows, base: &'a Records, commit: &Commit) -> Result<Self, Fault> {
        let mut budget = Self { base, decision: commit.decision, spent: None };
        let Some(Decision { room, .. }) = commit.decision else { return Ok(budget) };
        let (mut defined_bytes, mut is_growth) = (0, false);
        for (key, object) in commit.draft.objects.changes() {
            if let Some(object @ (Object::Table(_) | Object::View(_))) = object {
                defined_bytes += DISK_BYTES_PER_BYTE * model::encoded_len(object) as u64;
                is_growth = is_growth || objects::entry(rows, key, NEWEST)?.is_none_or(|(.., old)| old.is_none());
            } else if let Some(Object::Statistics(statistics)) = object.as_ref().filter(|_| !commit.cloned.is_empty()) {
                defined_bytes += DISK_BYTES_PER_BYTE * statistics.len() as u64;
            }
        }
        if defined_bytes == 0 && commit.cleared.is_empty() {
            return Ok(budget);
        }
        let unseen_bytes = budget.spent(rows)?.unseen.bytes + defined_bytes;
        let limit_bytes = if is_growth { room.growth_bytes } else { room.free_bytes };
        let relisted = Vec::from_iter(commit.cleared.iter().chain(&commit.cloned).copied());
        // What is certain to fit counts against the room for history all the same, so it must not be overrated.
        let listed_bytes = budget.listings_bytes(rows, &relisted, room.history_bytes.min(limit_bytes))?;
        let listed_bytes =
            if is_growth { listed_bytes } else { listed_bytes / DISK_BYTES_PER_BYTE * DROP_BYTES_PER_BYTE };
        if unseen_bytes + listed_bytes > limit_bytes && (is_growth || listed_bytes > SMALL_DROP_BYTES) {
            let hint = match is_growth {
                true => "Drop tables that are no longer needed, or give the voters' disks more room.",
                false => "Drop or empty fewer tables at a time, or give the voters' disks more room.",
            };
            let message = "the disks of the catalog's voters have no room for this change";
            let [needed, left] = [unseen_bytes + listed_bytes, limit_bytes].map(|bytes| bytes >> 10);
            let detail = format!("It may take {needed} KiB, with what was just written, and {left} KiB are left.");
            return Err(Error::new(SqlState::DISK_FULL, message).with_detail(detail).with_hint(hint).into());
        }
        budget.spent(rows)?.unseen.bytes = unseen_bytes + listed_bytes;
        Ok(budget)
    }

    /// Takes the room for a past state of the table, unless it is short. History gets at most half of what is left. So that
    /// no stream of writes costs a dropped table its place, the states that writes end get half of that, and routine spares
    /// have a smaller share of their own.
    pub fn admits_state_of(
        &mut self,
        rows: &Rows,
        table: TableId,
        ending: Ending,
        is_routine: bool,
    ) -> io::Result<bool> {
        let (Some(Decision { room, .. }), unchanged) = (self.decision, Overlay::default()) else { return Ok(true) };
        let Some(definition) = unchanged.over(rows, NEWEST).table(table)? else { return Ok(false) };
        let size = unchanged.over(rows, NEWEST).size(table)?.unwrap_or_default();
        let mut bytes = definitions_bytes(&definition) + self.listings_bytes(rows, &[table], room.history_bytes)?;
        if ending == Ending::Drop && size.stored_rows >= LEAST_ROWS_FOR_STATISTICS {
            bytes += 2 * objects::statistics(rows, table)?.map_or(0, |it| it.len() as u64);
        }
        // Nor must a flood of wide definitions or of tiny files cost other tables their history.
        let is_cheap = bytes <= SMALL_BYTES.max(room.history_bytes / SMALL_ONE_IN).max(size.bytes / WORTH_TIMES);
        let Spent { unseen, on_history, on_spares } = self.spent(rows)?;
        let unseen_bytes = unseen.bytes;
        let (taken_bytes, one_in, account) = match ending {
            _ if is_routine => (on_spares.bytes, 8, on_spares),
            _ if is_cheap => (0, 2, unseen),
            Ending::Write => (on_history.bytes, 4, on_history),
            Ending::Drop | Ending::Truncate | Ending::Alter => (on_history.bytes, 2, on_history),
        };
        let fits = unseen_bytes + one_in * taken_bytes + 2 * bytes <= room.history_bytes;
        account.bytes += if fits { bytes } else { 0 };
        Ok(fits)
    }

    pub fn record(self, rows: &mut Rows) -> io::Result<()> {
        self.spent.map_or(Ok(()), |spent| rows.write(&Space::Spent.key([]), &spent))
    }

    fn spent(&mut self, rows: &Rows) -> io::Result<&mut Spent> {
        if self.spent.is_none() {
            let now = self.decision.map_or(0, |it| it.time.micros);
            let Spent { unseen, on_history, on_spares } = rows.read(&Space::Spent.key([]))?.unwrap_or_default();
            let [on_history, on_spares] = [on_history, on_spares].map(|it| it.at(now, HISTORY_HALVES_MICROS));
            self.spent = Some(Spent { unseen: unseen.at(now, UNSEEN_HALVES_MICROS), on_history, on_spares });
        }
        Ok(self.spent.get_or_insert_default())
    }

    /// What it takes to write all listings of the tables once more. It reads them only if they may be much of `room_bytes`.
    fn listings_bytes(&self, rows: &Rows, tables: &[TableId], room_bytes: u64) -> io::Result<u64> {
        let (unchanged, latest, mut segments) = (Overlay::default(), Draft::default(), 0);
        for &table in tables {
            segments += unchanged.over(rows, NEWEST).size(table)?.unwrap_or_default().segments;
        }
        let most_bytes = segments * (MOST_LISTING_BYTES + INDEX_BYTES) * DISK_BYTES_PER_BYTE;
        if most_bytes <= room_bytes / NEGLIGIBLE_ONE_IN {
            return Ok(most_bytes);
        }
        let mut bytes = segments * INDEX_BYTES;
        let shards = latest.shards(self.base).map(|placed| ManifestId::Shard(placed.shard.id));
        for manifest in shards.chain([ManifestId::Replicated]) {
            for &table in tables {
                bytes += manifests::stored_bytes(rows, manifest, table)?;
            }
        }
        Ok(bytes * DISK_BYTES_PER_BYTE)
    }
}

/// What a past state's two definitions take of a voter's disk.
pub fn definitions_bytes(table: &Table) -> u64 {
    2 * DISK_BYTES_PER_BYTE * model::encoded_len(table) as u64
}
