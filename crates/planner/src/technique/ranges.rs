//! `ranges`: a sort or a window that would fall to one node is cut into ranges of its order, one for each of many nodes.
//!
//! The input is held first. That gives its true size, and lets it be read several times: for the sample that gives the
//! bounds, for its rows and, under a window, for each range's totals. The sample decides only how even the ranges are.

use std::sync::Arc;

use itertools::Itertools;
use model::{
    Aggregate, AggregateCall, ClusterVersion, Column, Comparison, Expr, Float, Function, NodeId, SortKey, Type, Value,
    logical::{Bound, Frame, JoinKind, Names, Window, WindowCall, WindowFunction},
    plan::{Join, JoinKey, Operator, Ranges, Side},
};

use crate::{
    Technique,
    costing::{
        cost::{self, STAGE_BYTES},
        estimate::{ColumnEstimate, Estimate},
    },
    prepare::pieces::{Pieces, arithmetic, ascending, bigint},
    search::{
        Search,
        candidate::{Candidate, Origin, Step},
    },
    technique::lookup_join::stamped,
};

/// One node sorts fewer rows than this in about the time that two more stages and an exchange take.
const LEAST_ROWS: f64 = 524_288.0;

/// Every sender talks to every range's node, which costs more than a smaller range saves.
const LEAST_RANGE_ROWS: f64 = 65_536.0;

/// Ranges take about half as much CPU again as a shuffle by partitions. Below this they would not shorten the wait by more.
const LEAST_LOAD: f64 = 3.0;

/// A range's size is then off by about 6%.
const SAMPLED_ROWS_PER_RANGE: f64 = 256.0;

/// One node sorts the sample, and every node keeps all bounds.
const MOST_KEY_BYTES: f64 = 1024.0;

/// If rows stay where they are, every node is sent the totals of each partition on each node.
const MOST_TOTALS_PER_ROW: f64 = 0.05;

/// The `id` of the answer's sort, among those of windows.
const ANSWER: usize = 0;

/// Columns that live only as long as one sample, or one answer.
#[derive(Clone, Copy)]
pub struct RangeColumns {
    place: Column,
    sampled: Column,
    range: Column,
    position: Column,
    frame: Column,
}

impl RangeColumns {
    pub fn new(names: &mut Names) -> Self {
        let all = ["place in sample", "rows in sample", "range", "frame's position"];
        let [place, sampled, range, position] = all.map(|name| names.column(name, Type::BigInt));
        Self { place, sampled, range, position, frame: names.column("frame", Type::Bytea) }
    }
}

/// A plan by ranges, or else the input as an earlier stage has held it, if one has.
pub type Ranged = Result<Arc<Candidate>, Option<Arc<Candidate>>>;

impl Search<'_> {
    /// These `columns` of `input` on the coordinator, in order.
    pub fn sorted_by_ranges(&self, input: &Arc<Candidate>, columns: &[Column], order: &[SortKey]) -> Ranged {
        let order = order.iter().copied().unique_by(|key| key.column).collect_vec();
        let held = self.held_for_ranges(input, ANSWER, |input| has_short_keys(input, &order))?;
        let RangeColumns { range, position, frame, .. } = self.spare.ranges;
        let nodes = self.range_nodes(&held);
        let bounds = self.broadcast(&self.bounds(&held, ANSWER, &order, nodes.len()), held.nodes());
        let moved = self.to_ranges(&with_ranges(&held, &bounds, &order, &nodes, range), range, &nodes);
        let rows = moved.estimate.project(columns, &[]);
        let sorted = Arc::new(moved.then(Operator::Sort { order, count: None }, rows.clone()));

        // EXPLAIN expects few frames, and the price is that of their rows.
        let frame_count = (rows.rows / model::BATCH_ROWS as f64).max(nodes.len() as f64);
        let mut frames = Estimate::guess(&[position, frame], frame_count, f64::INFINITY);
        let frame_bytes = cost::encoded_row_bytes(&rows, rows.rows) * rows.rows / frame_count;
        let guess = frames.of(frame);
        Arc::make_mut(&mut frames.columns)[1] =
            ColumnEstimate { width_bytes: frame_bytes, compressed_share: 1.0, ..guess };
        let packed = self.gather(&Arc::new(sorted.then(Operator::Pack, frames.clone())), self.context.coordinator);
        let by_position = Operator::Sort { order: vec![ascending(position)], count: None };
        let packed = Arc::new(packed.then(by_position, frames.project(&[frame], &[])));
        Ok(Arc::new(packed.then(Operator::Unpack, rows)))
    }

    /// A window over `input`, if one node would otherwise have at least `LEAST_LOAD` times its share of the rows, or half of all.
    pub fn in_pieces(&self, input: &Arc<Candidate>, id: usize, pieces: &Pieces, columns: &[Column]) -> Ranged {
        let (piece, partition) = (pieces.keys[0], &pieces.keys[1..]);
        let held = self.held_for_ranges(input, id, |input| {
            let share = cost::skew(&input.estimate, partition);
            let totals = input.estimate.partial_groups(partition, input.nodes()) * input.nodes();
            share * input.rows() >= LEAST_ROWS
                && (share * self.owners.len() as f64 >= LEAST_LOAD - 1.0 || share >= 0.5)
                && has_short_keys(input, &pieces.order)
                && (!pieces.order.is_empty() || partition.is_empty() || totals <= MOST_TOTALS_PER_ROW * input.rows())
        })?;
        let is_own = |column: &Column| pieces.results.iter().all(|it| it.0 != *column);
        let reads = pieces.results.iter().flat_map(|it| it.1.columns());
        let reads = columns.iter().copied().filter(is_own).chain(reads).unique().collect_vec();
        let counted = partition.iter().chain(pieces.totals.iter().flat_map(|call| &call.args)).copied();
        let counted = counted.filter(|column| pieces.marks.iter().all(|it| it.0 != *column)).collect_vec();
        let is_local = |column: &Column| pieces.across.calls.iter().all(|call| call.output != *column);
        let mut local = reads.iter().copied().filter(is_local).chain(pieces.keys.clone()).collect_vec();
        if !pieces.marks.is_empty() {
            local.extend(pieces.marks.iter().flat_map(|it| it.1.columns()).chain(counted.clone()));
        }
        let local = local.into_iter().unique().collect_vec();
        let computed =
            |rows| if pieces.local.calls.is_empty() { rows } else { self.window_here(&rows, &pieces.local, &local) };

        // Its cost is counted with the first reading.
        let again = |held: &Candidate| Arc::new(Candidate { cost: 0.0, ..held.clone() });
        let counted = counted.iter().copied().chain(pieces.order.iter().map(|key| key.column)).unique().collect_vec();
        let (rows, counted) = if pieces.order.is_empty() {
            (computed(stamped(&held, piece)), stamped(&again(&held).project(&counted, vec![]), piece))
        } else {
            let nodes = self.range_nodes(&held);
            let bounds = self.held_bounds(&held, id, &pieces.order, nodes.len());
            let cut = |rows: &Arc<Candidate>| with_ranges(rows, &bounds, &pieces.order, &nodes, piece);
            let spanning =
                |rows| if pieces.has_all_totals() { Ok(rows) } else { self.at_bounds(&rows, &bounds, pieces) };
            let rows = computed(self.to_ranges(&cut(&held), piece, &nodes));
            if pieces.marks.is_empty() {
                (rows, cut(&spanning(again(&held).project(&counted, vec![]))?))
            } else {
                let rows =
                    self.knowledge.held(Origin::Pieces(id)).map(|held| held.candidate.clone()).unwrap_or_else(|| {
                        self.checkpoint(&rows, Origin::Pieces(id), rows.rows(), false, STAGE_BYTES * rows.nodes())
                    });
                let arguments = pieces.totals.iter().flat_map(|call| &call.args);
                let marked = pieces.keys.iter().chain(arguments).copied().unique().collect_vec();
                let counted = spanning(again(&rows))?.project(&marked, pieces.marks.clone());
                (rows, counted)
            }
        };
        let totals = self.broadcast(&self.totals(&counted, pieces), rows.nodes());
        let join = by_twins(JoinKind::Left, &pieces.keys, &pieces.twins);
        let joined = self.join_on(Side::Right, join, &rows, &totals, rows.estimate.project(&reads, &[])).ok_or(None)?;
        let results = joined.then(Operator::Map(pieces.results.clone()), rows.estimate.project(columns, &[]));
        Ok(Arc::new(results).using(Technique::Ranges))
    }

    /// A reading of `input` as it is held, or will be, if it is large and `suits`.
    fn held_for_ranges(&self, input: &Arc<Candidate>, id: usize, suits: impl Fn(&Candidate) -> bool) -> Ranged {
        let is_allowed = self.context.settings.is_free()
            && self.uses(Technique::Ranges)
            && self.point.is_none()
            && self.context.cluster_version >= ClusterVersion::V6;
        is_allowed.then_some(()).ok_or(None)?;
        let origin = Origin::Ranged(id);
        let pays = |input: &Candidate| {
            input.nodes().min(self.owners.len() as f64) > 1.0 && input.rows() >= LEAST_ROWS && suits(input)
        };
        match self.knowledge.held(origin).map(|held| held.candidate.clone()) {
            Some(held) if pays(&held) => Ok(held),
            None if pays(input) => Ok(self.checkpoint(input, origin, input.rows(), false, STAGE_BYTES * input.nodes())),
            held => Err(held),
        }
    }

    fn range_nodes(&self, input: &Candidate) -> Vec<NodeId> {
        self.some_nodes(self.owners.len().min((input.rows() / LEAST_RANGE_ROWS) as usize)).nodes().to_vec()
    }

    /// On one node: the keys that end `count` equal parts of a sample.
    fn bounds(&self, held: &Arc<Candidate>, id: usize, order: &[SortKey], count: usize) -> Arc<Candidate> {
        let RangeColumns { place, sampled, .. } = self.spare.ranges;
        let (keys, wanted) = (order.iter().map(|key| key.column).collect_vec(), SAMPLED_ROWS_PER_RANGE * count as f64);
        let rows = self.knowledge.true_rows.get(&Origin::Ranged(id)).map_or(held.rows(), |&rows| rows as f64);
        let chance = Expr::Literal(Value::Float(Float(wanted / rows.max(wanted))), Type::Double);
        let with_rows = |rows, columns: &[Column]| Estimate { rows, ..held.estimate.project(columns, &[]) };
        let again = Arc::new(Candidate { cost: 0.0, ..Candidate::clone(held) });
        let is_drawn = expression::random().compare(Comparison::Less, chance);
        let sample = self.collect(&Arc::new(again.then(Operator::Filter(is_drawn), with_rows(wanted, &keys))));

        let frame = Frame { start: Bound::Unbounded, end: Bound::Unbounded };
        let calls = [(WindowFunction::RowNumber, place), (WindowFunction::Aggregate(Aggregate::Count), sampled)];
        let calls = calls.map(|(function, output)| WindowCall { function, args: vec![], frame, output }).into();
        let window = Window { partition: vec![], order: order.to_vec(), peer_keys: order.len(), calls };
        let numbered = self.window_here(&sample, &window, &[&keys[..], &[place, sampled]].concat());
        let scaled = arithmetic(Function::Multiply, place.into(), bigint(count as i64));
        let ends_part =
            arithmetic(Function::Modulo, scaled, sampled.into()).compare(Comparison::Less, bigint(count as i64));
        Arc::new(numbered.then(Operator::Filter(ends_part), with_rows(count as f64, &keys)))
    }

    /// The same on every node of `held`. They are held too, since each reading must cut the rows alike.
    fn held_bounds(&self, held: &Arc<Candidate>, id: usize, order: &[SortKey], count: usize) -> Arc<Candidate> {
        let bounds = match self.knowledge.held(Origin::Bounds(id)) {
            Some(bounds) => bounds.candidate.with_rows(count as f64),
            None => {
                let bounds = self.bounds(held, id, order, count);
                self.checkpoint(&bounds, Origin::Bounds(id), count as f64, false, STAGE_BYTES * held.nodes())
            }
        };
        if bounds.partitioning.is_replicated() { bounds } else { self.broadcast(&bounds, held.nodes()) }
    }

    /// The rows of the partitions that have a bound. No other partition can be in two ranges, since a bound lies between
    /// any two rows of different ranges.
    fn at_bounds(&self, rows: &Arc<Candidate>, bounds: &Arc<Candidate>, pieces: &Pieces) -> Ranged {
        let (partition, twins) = (&pieces.keys[1..], &pieces.twins[1..]);
        let estimate = rows.estimate.filtered((cost::skew(&rows.estimate, partition) * bounds.rows()).min(1.0));
        let join = by_twins(JoinKind::Semi, partition, twins);
        self.join_on(Side::Right, join, rows, &renamed(bounds, partition, twins, &[]), estimate).ok_or(None)
    }

    /// On one node: for each piece of a partition, the totals of the pieces before it and of all.
    fn totals(&self, rows: &Arc<Candidate>, pieces: &Pieces) -> Arc<Candidate> {
        let Pieces { keys, twins, totals, across, .. } = pieces;
        let partial = Arc::new(self.partially_grouped(rows, keys, totals.clone()));
        // A range has parts of at most two partitions that reach beyond it.
        let most_groups = if pieces.order.is_empty() { f64::INFINITY } else { 2.0 * self.owners.len() as f64 };
        let groups = rows.estimate.groups(keys).min(most_groups);
        let partial = self.collect(&partial.with_rows(partial.rows().min(groups * rows.nodes())));
        let merge = |call: &AggregateCall| AggregateCall {
            function: call.function.merge().unwrap_or(call.function),
            args: vec![call.output],
            ..call.clone()
        };
        let columns = partial.estimate.delivered();
        let merged =
            Arc::new(self.grouped(&partial, keys, totals.iter().map(merge).collect(), false, &columns, groups));
        let outputs = across.calls.iter().map(|call| call.output).collect_vec();
        renamed(&self.window_here(&merged, across, &[&keys[..], &outputs].concat()), keys, twins, &outputs)
    }

    /// A join of plans that stay where they are, with no choice of the side to build from.
    pub fn join_on(
        &self,
        build: Side,
        join: Join,
        left: &Arc<Candidate>,
        right: &Arc<Candidate>,
        estimate: Estimate,
    ) -> Option<Arc<Candidate>> {
        let join = Arc::new(join);
        let joined = self.join(&join, left, right, estimate)?;
        Some(Arc::new(Candidate { step: Step::Join(join, build, None), ..joined }))
    }
}

fn has_short_keys(input: &Candidate, order: &[SortKey]) -> bool {
    order.iter().map(|key| input.estimate.of(key.column).width_bytes).sum::<f64>() <= MOST_KEY_BYTES
}

/// Adds the node of each row's range as `output`.
fn with_ranges(
    rows: &Arc<Candidate>,
    bounds: &Arc<Candidate>,
    order: &[SortKey],
    nodes: &[NodeId],
    output: Column,
) -> Arc<Candidate> {
    // All rows of a frame have the same range, so it takes no bits.
    let range =
        ColumnEstimate { range_bits: Some(0.0), guessed: false, ..ColumnEstimate::guess(output, nodes.len() as f64) };
    let estimate =
        Estimate { columns: rows.estimate.columns.iter().copied().chain([range]).collect(), ..rows.estimate };
    let mut cut =
        rows.then(Operator::Ranges(Ranges { order: order.to_vec(), nodes: nodes.to_vec(), output }), estimate);
    cut.inputs.push(bounds.clone());
    cut.cost += bounds.cost;
    Arc::new(cut)
}

fn renamed(plan: &Arc<Candidate>, from: &[Column], to: &[Column], others: &[Column]) -> Arc<Candidate> {
    plan.project(&[to, others].concat(), to.iter().zip(from).map(|(&to, &from)| (to, from.into())).collect())
}

fn by_twins(kind: JoinKind, keys: &[Column], twins: &[Column]) -> Join {
    let keys = keys.iter().zip(twins).map(|(&left, &right)| JoinKey { left, right, nulls_match: true }).collect();
    Join { kind, build: Side::Right, keys, residual: Expr::TRUE, nearest: None }
}
