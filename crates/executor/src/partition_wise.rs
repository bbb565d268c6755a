//! A partition-wise join: two tables that are joined by their distribution keys are joined one shard at a time.
//!
//! Each hash table is then a fraction of the size, so it stays in the processor's cache, and in memory where the whole would
//! have spilled (journal 1542).

use futures::{StreamExt, stream};
use model::{
    Batches, Column, Distribution, Result, SplitId,
    logical::JoinKind,
    plan::{Join, Operator, Plan, Scan, Side, Source},
};
use operators::ProbeFilter;

use crate::{participant::Participant, pipeline::Pipelines};

/// A turn starts two scans and a join. That is worth it for so many rows of the table that is built on, for each worker.
const TURN_ROWS: u64 = 16_384;

/// All turns' operators are made at the start.
const MOST_TURNS: usize = 16;

/// Workers that share a table wait for one another half a dozen times. So turns run side by side, each on fewer workers,
/// while their tables would take only this part of the query's share by these guesses (journal 2843).
const LANES_SHARE_DIVISOR: usize = 4;
const INDEX_BYTES_PER_ROW: usize = 24;
const NUMBER_BYTES: usize = 8;
const TEXT_BYTES: usize = 64;

/// This node's shards for each turn, and those that each of the two scans answers for.
pub struct Turns {
    turns: Vec<Vec<SplitId>>,
    covered: [Vec<SplitId>; 2],
    /// So many turns run side by side, each on its part of the workers.
    lanes: usize,
}

/// None unless all matches are within a shard, and the shards are large enough for several turns.
pub fn turns(participant: &Participant, plan: &Plan, join: &Join, workers: usize) -> Option<Turns> {
    // Its result for one row depends on whether there is a NULL among all the others.
    if matches!(join.kind, JoinKind::Mark(_)) {
        return None;
    }
    let scans = [scan_below(&plan.inputs[0])?, scan_below(&plan.inputs[1])?];
    let Source::Table(built) = scans[usize::from(join.build == Side::Right)].source else { return None };
    let shard_rows = participant.snapshot.rows(built) / participant.assignment.shards().len().max(1) as u64;
    let (left, right) = (distribution_key(participant, scans[0])?, distribution_key(participant, scans[1])?);
    let is_joined =
        |(left, right): (&Column, &Column)| join.keys.iter().any(|it| it.left == *left && it.right == *right);
    if left.len() != right.len() || !left.iter().zip(&right).all(is_joined) {
        return None;
    }
    let covered = scans.map(|scan| scan.splits_of(&[participant.me()], &participant.assignment));
    let mut shards = covered.concat();
    shards.sort_unstable();
    shards.dedup();
    let least_shards = (TURN_ROWS * workers as u64).div_ceil(shard_rows.max(1)) as usize;
    let count = (shards.len() / least_shards).min(MOST_TURNS);
    let turn = |turn: usize| shards[turn * shards.len() / count..(turn + 1) * shards.len() / count].to_vec();
    if count <= 1 {
        return None;
    }
    let columns = &plan.inputs[usize::from(join.build == Side::Right)].columns;
    let value_bytes = |it: &Column| if it.ty.physical().varies_in_length() { TEXT_BYTES } else { NUMBER_BYTES };
    let row_bytes = INDEX_BYTES_PER_ROW + columns.iter().map(value_bytes).sum::<usize>();
    let turn_bytes = (shard_rows as usize * shards.len().div_ceil(count)).saturating_mul(row_bytes);
    let most_lanes = participant.account.share_bytes() / LANES_SHARE_DIVISOR / turn_bytes.max(1);
    let is_even = |lanes: &usize| count.is_multiple_of(*lanes) && workers.is_multiple_of(*lanes);
    let lanes = (1..=most_lanes.min(count)).rfind(is_even).unwrap_or(1);
    Some(Turns { turns: (0..count).map(turn).collect(), covered, lanes })
}

fn scan_below(plan: &Plan) -> Option<&Scan> {
    match &plan.operator {
        Operator::Scan(scan) => Some(scan),
        Operator::Filter(_) => scan_below(&plan.inputs[0]),
        Operator::Map(computed) => scan_below(&plan.inputs[0])
            .filter(|scan| scan.columns.iter().all(|(_, read)| computed.iter().all(|(made, _)| made.id != read.id))),
        _ => None,
    }
}

fn distribution_key(participant: &Participant, scan: &Scan) -> Option<Vec<Column>> {
    let Source::Table(table) = scan.source else { return None };
    let table = participant.snapshot.table_by_id(table)?;
    let column = |position: &usize| scan.columns.iter().find(|it| it.0 == *position).map(|it| it.1);
    match &table.distribution {
        Distribution::Hashed(key) if !key.is_empty() => key.iter().map(column).collect(),
        _ => None,
    }
}

impl Pipelines<'_> {
    pub fn join_in_turns(
        &mut self,
        plan: &Plan,
        join: &Join,
        filters: &[ProbeFilter],
        Turns { turns, covered, lanes }: Turns,
    ) -> Result<Vec<Batches>> {
        covered.iter().for_each(|splits| self.coverage.add_scan(splits));
        let mut workers_by_lane = Vec::from_iter((0..lanes).map(|_| Vec::<Vec<Batches>>::new()));
        for (at, shards) in turns.into_iter().enumerate() {
            let join = |pipelines: &mut Self| pipelines.on_part_of_workers(lanes, |it| it.join(plan, join, filters));
            let (streams, workers) = (self.reading_only(shards, join)?, &mut workers_by_lane[at % lanes]);
            workers.resize_with(workers.len().max(streams.len()), Vec::new);
            workers.iter_mut().zip(streams).for_each(|(turns, stream)| turns.push(stream));
        }
        Ok(workers_by_lane.into_iter().flatten().map(|turns| stream::iter(turns).flatten().boxed()).collect())
    }
}
