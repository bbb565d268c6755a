//! The price of moving and of working on rows. Its unit is one byte on the wire.

use std::sync::Arc;

use itertools::Itertools;
use model::{Column, Physical, plan::MERGED_BROADCAST_BYTES};

use crate::costing::estimate::{ColumnEstimate, Estimate, drawn};

/// What two nodes spend on talking at all: packet headers, credit, acknowledgments.
pub const PAIR_BYTES: f64 = 200.0;

/// The CPU time of a pair: one more frame to encode, write, wake a node for and decode (journal 1363 and 2724).
const PAIR_WORK: f64 = 1200.0;

/// Among so few nodes, all pairs together take some milliseconds. No bytes are spent to save that.
const FEW_NODES: f64 = 16.0;

/// What a stage costs each node that takes part: its plan, and its report.
pub const STAGE_BYTES: f64 = 400.0;

/// All wait for the busiest node, so its bytes count again: by this factor times the root of the number of nodes that
/// wait. Not counting them would allow a gather of terabytes, and counting them in full would trade ten times the
/// bytes for a little less waiting.
const BUSIEST_WEIGHT: f64 = 0.125;

/// A node's link carries this much in a sixth of a second at 25 Mbit/s. More is a wait that an analyst feels, so it
/// counts as if this share of the waiting nodes had carried it too.
const FELT_BYTES: f64 = 512e3;
const FELT_SHARE: f64 = 0.25;

/// A gather of more than this takes as long as one link needs, however few nodes send it.
const LONG_GATHER_BYTES: f64 = 128e6;

/// Handling one row. It is set low, so that it decides only between plans that move about the same.
const ROW: f64 = 0.02;

/// Reading one value in a scan, as against handling a row in an operator.
const SCANNED_VALUE: f64 = 0.25;

/// Copying one value, as against handling a row.
const COPIED_NUMBER: f64 = 0.15;
const COPIED_TEXT: f64 = 0.75;
const COPIED_BYTE: f64 = 0.03;

/// About this many groups fit in a core's cache. Reaching another takes as long as handling this many rows.
pub const CACHED_GROUPS: f64 = 32_768.0;
const CACHE_MISS: f64 = 2.0;

/// Routing, sorting, encoding and decoding a row of a shuffle. It is the same for any number of receivers.
const SHUFFLED_ROW: f64 = 10.0 * ROW;

/// The busiest node's rows count as those of this many others.
const BUSIEST_ROWS_WEIGHT: f64 = 8.0;

/// One core decodes and joins or groups this many rows in about ten milliseconds. If a shuffle gives a receiver more, and
/// more than a sender had, the other nodes stand idle meanwhile. To spare them that we pay this many bytes a row.
const FELT_ROWS: f64 = 65_536.0;
const FELT_ROW: f64 = 1.0;

/// The same for the pairs that a join makes, which are not decoded and so take about a quarter as long. Some unevenness
/// is free, since evening it out would take another exchange.
const CROWDED_ROWS: f64 = 4.0 * FELT_ROWS;
const CROWDED_ROW: f64 = FELT_ROW / 4.0;
const UNEVEN: f64 = 2.0;

/// Putting a row into a hash table, as against looking one up.
const BUILD_ROWS: f64 = 3.0;
const ARRAY_BUILD_ROWS: f64 = 1.25;

/// Writing a byte to disk and reading it back.
const SPILL: f64 = 0.25;

/// What a hash table adds to each row.
pub const ENTRY_BYTES: f64 = 16.0;

/// Rows are encoded in frames of about this many at most, which limits what sorting and dictionaries save.
const FRAME_ROWS: f64 = 65_536.0;

/// That of a UUID.
pub const WIDE_KEY_BYTES: f64 = 16.0;

/// A sender cuts frames from about this many wide rows at a time.
const BUFFERED_ROWS: f64 = 131_072.0;

pub fn work(rows: f64, nodes: f64) -> f64 {
    ROW * rows * (1.0 + BUSIEST_ROWS_WEIGHT / nodes)
}

/// Making rows with these columns, beyond handling each. A number is moved in one instruction, and a text is not.
/// Like `grouping`, it is the same on however few of the `owners` it is done.
pub fn copying<'a>(rows: f64, columns: impl IntoIterator<Item = &'a ColumnEstimate>, owners: f64) -> f64 {
    let weight = |it: &ColumnEstimate| match it.range_bits {
        Some(_) => COPIED_NUMBER,
        None => COPIED_TEXT + it.width_bytes * COPIED_BYTE,
    };
    work(rows * columns.into_iter().map(weight).sum::<f64>(), owners)
}

/// Finding the groups of rows by these keys, which are hashed and compared for each row, and copied for each group.
pub fn grouping(rows: f64, groups: f64, keys: &[ColumnEstimate], nodes: f64, owners: f64) -> f64 {
    let missed_share = (1.0 - CACHED_GROUPS * nodes / groups).max(0.0);
    copying(3.0 * (rows + groups), keys, owners) + work(rows * missed_share * CACHE_MISS, owners)
}

/// The wait for a node that handles this share of the rows, beyond what it would get if all `owners` took part.
pub fn crowding(rows: f64, busiest_share: f64, owners: f64) -> f64 {
    CROWDED_ROW * (rows * busiest_share - CROWDED_ROWS.max(UNEVEN * rows / owners)).max(0.0)
}

/// Reading this many values, all rows and columns together.
pub fn scan(values: f64, nodes: f64) -> f64 {
    work(SCANNED_VALUE * values, nodes)
}

/// Keeping this many rows on each of `nodes` nodes, for a join, a grouping or a sort.
pub fn table(rows: f64, row_bytes: f64, nodes: f64, memory_bytes: f64) -> f64 {
    let beyond = (rows * (row_bytes + ENTRY_BYTES) - memory_bytes).max(0.0);
    work(BUILD_ROWS * rows * nodes, nodes) + SPILL * beyond * nodes
}

/// The same for a join that sets a bit for each row, which is no more work than passing over it.
pub fn bitmap(rows: f64, row_bytes: f64, nodes: f64, memory_bytes: f64) -> f64 {
    work(rows * nodes, nodes) + SPILL * (2.0 * rows * row_bytes - memory_bytes).max(0.0) * nodes
}

/// What `table` overstates if the rows only have to be put in their places in an array.
pub fn saved_by_array(rows: f64, nodes: f64) -> f64 {
    work((BUILD_ROWS - ARRAY_BUILD_ROWS) * rows * nodes, nodes)
}

/// One exchange.
#[derive(Clone, Copy, Debug, Default)]
pub struct Traffic {
    pub wire_bytes: f64,
    pub cost: f64,
}

impl Traffic {
    /// The rows are gathered at the root of a tree, encoded together, and passed down.
    pub fn broadcast(rows: &Estimate, senders: f64, receivers: f64) -> Self {
        let up = if senders > 1.0 { Self::shuffle(rows, senders, 1.0, senders, 0.0).wire_bytes } else { 0.0 };
        let merged_rows = if senders > 1.0 { MERGED_BROADCAST_BYTES as f64 / rows.row_bytes().max(1.0) } else { 0.0 };
        let sorted_rows = rows.rows.min(merged_rows.max(FRAME_ROWS));
        let once = rows.rows * sorted_row_bytes(rows, rows.rows, sorted_rows) + PAIR_BYTES;
        Self::new(up + once * (receivers - 1.0).max(1.0), up + once, receivers, work(rows.rows * receivers, receivers))
    }

    /// A long one is priced as if all `owners` sent it. Otherwise a plan would do any work to end on fewer nodes.
    pub fn gather(rows: &Estimate, senders: f64, owners: f64) -> Self {
        let from = |senders| Self::shuffle(rows, senders, 1.0, senders, 0.0);
        let own = from(senders);
        if own.wire_bytes > LONG_GATHER_BYTES { Self { cost: from(owners).cost, ..own } } else { own }
    }

    /// `pairs` of nodes may have something to say to each other, and `skew` is the share of the commonest key.
    pub fn shuffle(rows: &Estimate, senders: f64, receivers: f64, pairs: f64, skew: f64) -> Self {
        let pairs = drawn(pairs, rows.rows).max(1.0);
        let bytes = rows.rows * encoded_row_bytes(rows, rows.rows / pairs) + pairs * PAIR_BYTES;
        let wire_bytes = bytes * (1.0 - 1.0 / senders.max(receivers).max(2.0));
        let busiest = (1.0 / receivers + skew).max(1.0 / senders).min(1.0);
        let crowding = FELT_ROW * (rows.rows / receivers - FELT_ROWS.max(rows.rows / senders)).max(0.0);
        let messages = PAIR_WORK * (pairs - free_pairs(senders.max(receivers))).max(0.0);
        let work = SHUFFLED_ROW * rows.rows + work(rows.rows, 1.0 / busiest) + crowding + messages;
        Self::new(wire_bytes, wire_bytes * busiest, senders.max(receivers), work)
    }

    /// Each sender sends its own part of this share of the rows to every receiver.
    pub fn copies(rows: &Estimate, share: f64, senders: f64, receivers: f64) -> Self {
        let count = (rows.rows * share).max(1.0);
        let senders = drawn(senders, count).max(1.0);
        let once = count * encoded_row_bytes(rows, count / senders) + senders * PAIR_BYTES;
        Self::new(
            once * receivers,
            once * (receivers / senders).max(1.0),
            receivers,
            work(count * receivers, receivers),
        )
    }

    /// Each receiver has `held_share` of the rows already, and is sent the rest by their owners.
    pub fn to_those_without_replicas(rows: &Estimate, senders: f64, receivers: f64, held_share: f64) -> Self {
        let sent = rows.rows * receivers * (1.0 - held_share);
        let pairs = drawn(senders * receivers, sent);
        let wire_bytes = sent * encoded_row_bytes(rows, sent / pairs.max(1.0)) + pairs * PAIR_BYTES;
        let fewest = senders.min(receivers);
        Self::new(wire_bytes, wire_bytes / fewest, senders.max(receivers), SHUFFLED_ROW * sent + work(sent, fewest))
    }

    /// About the cost of a shuffle to as many of the `owners` as these rows deserve.
    pub fn any_shuffle(rows: &Estimate, senders: f64, owners: f64) -> f64 {
        let receivers = (rows.rows * encoded_row_bytes(rows, rows.rows / senders) / FELT_BYTES).clamp(1.0, owners);
        Self::shuffle(rows, senders, receivers, senders * receivers, 0.0).cost
    }

    pub fn and(self, other: Self) -> Self {
        Self { wire_bytes: self.wire_bytes + other.wire_bytes, cost: self.cost + other.cost }
    }

    fn new(wire_bytes: f64, busiest_bytes: f64, nodes: f64, work: f64) -> Self {
        let waiting =
            BUSIEST_WEIGHT * nodes.sqrt() * busiest_bytes + FELT_SHARE * nodes * (busiest_bytes - FELT_BYTES).max(0.0);
        Self { wire_bytes, cost: wire_bytes + waiting + work }
    }
}

/// All pairs of a small cluster, and next to none of a large one (journal 2860).
fn free_pairs(nodes: f64) -> f64 {
    FEW_NODES.powi(3) / nodes.max(FEW_NODES)
}

/// The share of the rows that the commonest value of `key` sends to one node. NULL is such a value.
///
/// The commonest values of one table's columns may well go together. Those of different tables are taken not to.
pub fn skew(rows: &Estimate, key: &[Column]) -> f64 {
    let commonest = |it: &ColumnEstimate| it.hot_share.max(it.null_share).max(1.0 / it.distinct);
    let columns = key.iter().map(|&column| rows.of(column)).sorted_by_key(ColumnEstimate::origin);
    let tables = columns.as_slice().chunk_by(|a, b| a.origin() == b.origin());
    tables.map(|table| table.iter().map(commonest).fold(1.0, f64::min)).product()
}

/// The rows as a shuffle by `key` encodes them. If that is one wide column, all of a value's rows in a sender's buffer come to
/// one frame, which spells the value once. Under a key of several columns they go to many frames (journal 3223).
pub fn with_repeats_saved(rows: &Estimate, key: &[Column], senders: f64, receivers: f64) -> Estimate {
    let (mut sent, frame_rows) = (rows.clone(), (rows.rows / senders / receivers).min(FRAME_ROWS));
    // A column with fewer values is priced as a dictionary already.
    let may_repeat = |it: &ColumnEstimate| {
        let is_wide = matches!(it.column.ty.physical(), Physical::Utf8 | Physical::Bytes16);
        [it.column] == key && is_wide && it.width_bytes >= WIDE_KEY_BYTES && !it.guessed && it.distinct >= frame_rows
    };
    if let Some(at) = rows.columns.iter().position(may_repeat) {
        let share = (rows.partial_groups(key, senders.max(rows.rows / BUFFERED_ROWS)) / rows.rows.max(1.0)).min(1.0);
        let it = &mut Arc::make_mut(&mut sent.columns)[at];
        (it.compressed_share, it.range_bits) = (it.compressed_share * share, it.range_bits.map(|bits| bits * share));
    }
    sent
}

/// What a row takes on the wire in frames of `frame_rows`.
pub fn encoded_row_bytes(rows: &Estimate, frame_rows: f64) -> f64 {
    sorted_row_bytes(rows, frame_rows, frame_rows.min(FRAME_ROWS))
}

/// The same if `sorted_rows` are sorted together before they are cut into frames.
fn sorted_row_bytes(rows: &Estimate, frame_rows: f64, sorted_rows: f64) -> f64 {
    let frame_rows = frame_rows.clamp(1.0, FRAME_ROWS);
    let (mut bits, mut widest_number) = (0.0, 0.0_f64);
    for it in rows.columns.iter() {
        let plain = it.range_bits.unwrap_or(it.width_bytes * 8.0 * it.compressed_share);
        let entries = it.distinct.min(frame_rows);
        let own = match entries < frame_rows {
            true => plain.min(entries.log2() + plain * entries / frame_rows),
            false => plain,
        };
        bits += own * (1.0 - it.null_share);
        widest_number = widest_number.max(if it.range_bits.is_some() { own } else { 0.0 });
    }
    // A frame is sorted by one number, which then travels as differences.
    let saved = (sorted_rows.max(1.0).log2() - 1.5).min(widest_number - 0.5).max(0.0);
    (bits - saved).max(0.5) / 8.0
}
