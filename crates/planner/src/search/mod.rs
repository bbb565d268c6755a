//! Finds the cheapest plans of each operator from those of its inputs. Those with many plans have files of
//! their own: `joins`, `aggregate` and `limit`.

pub mod aggregate;
pub mod candidate;
pub mod found_orders;
pub mod joins;
pub mod limit;
pub mod movement;
pub mod order;
pub mod partitioning;
pub mod prune;
pub mod readers;
pub mod strategy;
pub mod union;
pub mod windows;

use std::{cell::Cell, sync::Arc};

use expression::is_volatile;
use itertools::Itertools;
use model::{
    Column, Distribution, Expr, NodeId, SortKey, SplitId, Table, Value,
    logical::Source,
    plan::{self, Operator},
};

use self::{
    candidate::{Candidate, Choices, Origin, Step},
    partitioning::{Partitioning, Place},
};
use crate::{
    Context, Technique,
    costing::{cost, estimate::Estimate, selectivity},
    prepare::tree::{Kind, LogicalNode, Scan},
    stages::{held::Knowledge, learned::Learned},
    technique::{once::Twin, point::Point, ranges::RangeColumns},
};

/// The rows of a COPY are not known until they have come. They are priced as a load worth spreading.
const INPUT_ROWS: f64 = 1e8;

/// Rows that meet by several keys are also tried partitioned by each of this many alone, which a join above may want.
pub const MAX_SINGLE_KEYS: usize = 4;

pub struct Search<'a> {
    pub context: &'a Context,
    pub owners: Arc<[NodeId]>,
    pub knowledge: &'a Knowledge,
    pub spare: Spare,
    /// Set while it looks for a point plan.
    pub point: Option<Point>,
    pub twins: &'a [Twin],
    /// How often keys have been passed into a subquery on trial.
    pub passes: Cell<usize>,
    /// For each shared result that has a reader, the result as its readers find it.
    pub shared: Vec<Option<Arc<Candidate>>>,
}

/// Columns that live only as long as one join, one for each of its sides.
#[derive(Clone, Copy)]
pub struct Spare {
    pub buckets: [Column; 2],
    pub stamps: [Column; 2],
    pub ranges: RangeColumns,
}

impl Search<'_> {
    pub fn plan(&self, node: &LogicalNode, learned: &Learned) -> Choices {
        let (columns, nothing) = (&node.columns, &Learned::default());
        let each = |input: &LogicalNode, learned: &Learned, step: &dyn Fn(&Arc<Candidate>) -> Arc<Candidate>| {
            self.plan(input, learned).iter().map(step).collect()
        };
        let only = |candidate: Candidate| [Arc::new(candidate).project(columns, vec![])].into_iter().collect();
        match &node.kind {
            Kind::Scan(scan) => {
                let ways = [false].into_iter().chain(self.may_read_whole(scan, &learned.conditions).then_some(true));
                let read = |is_whole| Arc::new(self.scan(scan, &learned.conditions, columns, is_whole));
                ways.map(|is_whole| read(is_whole).project(columns, vec![])).collect()
            }
            Kind::Shared(index, sources) => only(self.read_shared(*index, sources, columns)),
            Kind::Values(rows) => only(values(rows.clone(), columns, "values")),
            Kind::Series(series) => {
                let rows = ((series.stop as f64 - series.start as f64) / series.step as f64 + 1.0).floor().max(0.0);
                let estimate = Estimate::guess(&[series.column], rows, rows);
                only(Candidate::source(Operator::Series(*series), "series", estimate, Partitioning::REPLICATED))
            }
            Kind::Input(all) => {
                let estimate = Estimate::guess(all, INPUT_ROWS, f64::INFINITY);
                only(Candidate::source(
                    Operator::Input,
                    "input",
                    estimate,
                    Partitioning::single(self.context.coordinator),
                ))
            }
            Kind::Filter(input, condition)
                if let Kind::Window(below, windowing) = &input.kind
                    && Self::keeps_first_rows(windowing, condition) =>
            {
                self.first_rows((below, windowing), condition, columns, learned)
            }
            Kind::Filter(input, condition) => each(input, learned, &|input| self.filtered(input, condition, columns)),
            Kind::Map(input, exprs) => each(input, &learned.below(exprs), &|input| {
                let volatile = exprs.iter().any(|(_, expr)| is_volatile(expr));
                let input = if volatile { &self.pinned(input) } else { input };
                let mapped = Arc::unwrap_or_clone(input.project(columns, exprs.clone()));
                Arc::new(Candidate { estimate: self.knowledge.with_sampled_keys(mapped.estimate), ..mapped })
            }),
            Kind::Unnest(input, unnest) => each(input, nothing, &|input| {
                let rows = input.rows() * unnest.rows_each as f64;
                let most_rows = if unnest.is_regular {
                    input.estimate.most_rows * unnest.rows_each.max(1) as f64
                } else {
                    f64::INFINITY
                };
                let estimate = Estimate { rows, most_rows, ..input.estimate.clone() };
                Arc::new(input.then(Operator::Unnest(unnest.clone()), estimate.project(columns, &[])))
            }),
            Kind::Joins(graph) => self.joins(graph, learned),
            Kind::Aggregate(input, grouping) => {
                let learned = if self.uses(Technique::PassedKeys) { learned } else { nothing };
                let learned = learned.of_groups(&grouping.keys);
                let inputs = self.plan(input, &Learned { keys: vec![], ..learned.below(&grouping.exprs) });
                inputs.iter().flat_map(|input| self.aggregate(input, grouping, columns, &learned)).collect()
            }
            Kind::Window(input, windowing) => self.windows(input, windowing, columns, learned),
            Kind::Limit(limit) => self.limit_or_trial(limit, columns),
            Kind::Turns(turns) => self.limit_in_turns(turns, columns),
            // The conditions may have the reader's expressions in them, and the keys are only columns.
            Kind::Barrier(input) => self.plan(input, &Learned { conditions: vec![], keys: learned.keys.clone() }),
            Kind::Union(inputs) if let [(input, own)] = &inputs[..] => {
                let renames = columns.iter().zip(own).map(|(&column, &own)| (column, own.into())).collect_vec();
                each(input, &learned.below(&renames), &|input| input.project(columns, renames.clone()))
            }
            Kind::Union(inputs) => self.unions(inputs, columns, learned),
        }
    }

    fn filtered(&self, input: &Arc<Candidate>, condition: &Expr, columns: &[Column]) -> Arc<Candidate> {
        let estimate = selectivity::filter(&input.estimate, &condition.clone().conjuncts());
        let rows = (estimate.rows * self.knowledge.corrections.of_filter(condition)).min(input.rows());
        let estimate = if rows > estimate.rows { estimate.resized(rows) } else { estimate };
        let input = if is_volatile(condition) { &self.pinned(input) } else { input };
        Arc::new(input.then(Operator::Filter(condition.clone()), estimate.project(columns, &[])))
    }

    pub fn uses(&self, technique: Technique) -> bool {
        self.context.settings.uses(technique)
    }

    pub fn memory_bytes(&self) -> f64 {
        self.context.memory_bytes as f64
    }

    /// A narrow table can be read by its shards like any other, or as if it were replicated.
    fn may_read_whole(&self, scan: &Scan, learned: &[Expr]) -> bool {
        matches!(&scan.source, Source::Table(table) if self.context.narrow.contains(&table.id))
            && self.uses(Technique::LocalReplicas)
            && self.context.settings.join_strategy == crate::JoinStrategy::Auto
            && !scan.filter.iter().chain(learned).any(is_volatile)
    }

    fn scan(&self, scan: &Scan, learned: &[Expr], delivered: &[Column], is_whole: bool) -> Candidate {
        let filter = [&scan.filter[..], learned].concat();
        if filter.contains(&Expr::FALSE) {
            return values(vec![], delivered, &scan.alias);
        }
        let (source, (splits, partitioning)) = match &scan.source {
            Source::Table(table) if is_whole => (plan::Source::Whole(table.id), (None, Partitioning::REPLICATED)),
            Source::Table(table) => (plan::Source::Table(table.id), self.shards_of(table, &scan.columns, &filter)),
            Source::Changes(table, changes) => {
                (plan::Source::Changes(table.id, *changes), self.shards_of(table, &scan.columns, &filter))
            }
            Source::Files(files) => {
                let readers = files.set.readers(&self.context.assignment).take(self.owners.len()).sorted().collect();
                (plan::Source::Files(files.set.clone()), (None, Partitioning::hashed(Place::Owners(readers), &[])))
            }
        };
        let read = plan::Scan { source, columns: scan.columns.clone(), filter: Expr::all(filter), splits };
        let (own_filter, kept_share) = &scan.without_threshold;
        let seen = self.knowledge.passing_rows(own_filter).map(|rows| scan.estimate.resized(rows * kept_share));
        let mut estimate =
            selectivity::filter(seen.as_ref().unwrap_or(&scan.estimate), learned).project(delivered, &[]);
        if let Some(rows) = self.knowledge.sampled_rows(&read) {
            estimate = estimate.resized(rows);
        }
        let name = scan.source.name();
        let name = if scan.alias == name { name.into() } else { format!("{name} {}", scan.alias) };
        let values = self.scanned_values(&read, &estimate);
        let plan =
            Candidate::source(Operator::Scan(read), &name, self.knowledge.with_sampled_keys(estimate), partitioning);
        if let Some(reader) = self.context.replicated_from.filter(|_| plan.partitioning.is_replicated()) {
            let read = plan.placed(Partitioning::single(reader));
            return Arc::unwrap_or_clone(self.broadcast(&read, self.owners.len() as f64));
        }
        // A replicated table is small, and every plan reads it alike.
        let cost = match plan.nodes() {
            _ if plan.partitioning.is_replicated() => 0.0,
            // Each node passes over all of the rows, and might not have to take part otherwise.
            nodes if self.may_read_whole(scan, learned) => {
                cost::scan(values * nodes, nodes) + cost::STAGE_BYTES * nodes
            }
            nodes => cost::scan(values, nodes),
        };
        self.point_priced(Candidate { cost, ..plan })
    }

    /// The shards that can hold rows which pass `filter`, unless all can, and how a scan of them is partitioned.
    fn shards_of(
        &self,
        table: &Table,
        columns: &[(usize, Column)],
        filter: &[Expr],
    ) -> (Option<Vec<SplitId>>, Partitioning) {
        let positions = match &table.distribution {
            Distribution::Hashed(positions) => positions,
            Distribution::Replicated => return (None, Partitioning::REPLICATED),
        };
        let column = |position: &usize| columns.iter().find(|it| it.0 == *position).map(|it| it.1);
        let key = positions.iter().map(column).collect::<Option<Vec<_>>>().unwrap_or_default();
        let shards = prune::shards(&self.context.assignment, &key, filter).filter(|shards| !shards.is_empty());
        let nodes = shards.as_ref().map_or(self.owners.clone(), |shards| prune::owners(shards).into());
        let splits = shards.map(|shards| shards.into_iter().map(|(shard, _)| shard.into()).collect());
        (splits, Partitioning::hashed(Place::Owners(nodes), &key))
    }

    /// The filter's columns are read for all rows, and the others only for those that pass.
    fn scanned_values(&self, scan: &plan::Scan, passed: &Estimate) -> f64 {
        let share = scan.share_read(&self.context.assignment);
        let rows = self.context.rows_in(&scan.source).map_or(passed.rows, |rows| rows * share);
        rows * scan.filter.columns().len() as f64 + passed.rows * passed.columns.len() as f64
    }

    fn read_shared(&self, index: usize, sources: &[Column], columns: &[Column]) -> Candidate {
        let shared = self.shared[index].as_ref().expect("a shared result is planned before its readers");
        let all = shared.estimate.delivered();
        let position = |source| all.iter().position(|column| column == source).expect("it has what its readers read");
        let positions = sources.iter().map(position).collect_vec();
        let step = match &shared.step {
            Step::Source(operator, name) => Step::Source(Arc::new(narrowed(operator, positions)), name.clone()),
            pending => pending.clone(),
        };
        let renames = columns.iter().zip(sources).map(|(&column, &source)| (column, source.into())).collect_vec();
        let readers = |key| columns.iter().zip(sources).filter(move |it| *it.1 == key).map(|it| *it.0);
        Candidate {
            step,
            inputs: shared.inputs.clone(),
            estimate: shared.estimate.project(columns, &renames).read_anew(),
            partitioning: shared.partitioning.map(readers),
            cost: 0.0,
            summarized: None,
            technique: None,
        }
    }

    /// The result of `Origin::Shared(index)`: what was held, or else a checkpoint above its best plan.
    pub fn plan_shared(&self, index: usize, node: &LogicalNode) -> Arc<Candidate> {
        let origin = Origin::Shared(index);
        match self.knowledge.held(origin) {
            Some(held) => held.candidate.clone(),
            None => {
                let choices = self.plan(node, &Learned::default());
                let best = self.pinned(self.knowledge.reader_keys.best(index, &choices, self.owners.len() as f64));
                self.checkpoint(&best, origin, best.rows(), false, 0.0)
            }
        }
    }

    /// The query's rows on the coordinator, in order.
    pub fn answer(&self, input: &Arc<Candidate>, output: &[Column], order: &[SortKey]) -> Arc<Candidate> {
        let delivered = output.iter().copied().unique().collect_vec();
        let input = match if order.is_empty() { Err(None) } else { self.sorted_by_ranges(input, &delivered, order) } {
            Ok(sorted) => return sorted.project(output, vec![]),
            Err(held) => self.gather(held.as_ref().unwrap_or(input), self.context.coordinator),
        };
        let is_sorted = |it: &Operator| matches!(it, Operator::Sort { order: done, .. } if done.starts_with(order));
        if order.is_empty() || matches!(&input.step, Step::Local(operator) if is_sorted(operator)) {
            return input.project(output, vec![]);
        }
        // Only a Map may repeat a column, since it alone bounds what the repeats come to.
        let sorted = input.estimate.project(&delivered, &[]);
        Arc::new(input.then(Operator::Sort { order: order.to_vec(), count: None }, sorted)).project(output, vec![])
    }

    /// The query's rows on the nodes that write them.
    pub fn write(&self, input: &Arc<Candidate>, output: &[Column], table: &Table) -> Arc<Candidate> {
        let Distribution::Hashed(positions) = &table.distribution else {
            let elsewhere = self.context.replicated_from.map(|writer| self.gather(input, writer));
            return elsewhere.unwrap_or_else(|| self.collect(input)).project(output, vec![]);
        };
        let key = positions.iter().map(|&position| output[position]).collect_vec();
        let (held, everywhere) = (&input.partitioning, Place::Owners(self.owners.clone()));
        let has = |(part, column)| held.key.iter().any(|it| (it.part, it.column, it.padded) == (part, column, false));
        if matches!(held.place, Place::Owners(_))
            && held.parts() == key.len()
            && key.iter().copied().enumerate().all(has)
        {
            return input.project(output, vec![]);
        }
        let mut moved = self.shuffle(input, &key, &everywhere);
        if let Step::Source(operator, _) = &input.step
            && let Operator::Values(rows) = &**operator
            && !rows.is_empty()
        {
            let owners = prune::owners_of_rows(&self.context.assignment, &input.estimate.delivered(), rows, &key);
            moved = moved.placed(Partitioning::hashed(Place::Owners(owners.into()), &key));
        }
        moved.project(output, vec![])
    }
}

pub fn values(rows: Vec<Vec<Value>>, columns: &[Column], name: &str) -> Candidate {
    let estimate = Estimate::guess(columns, rows.len() as f64, rows.len() as f64);
    Candidate::source(Operator::Values(rows), name, estimate, Partitioning::REPLICATED)
}

/// A held result, or its literal rows, with only the columns at `positions`.
fn narrowed(held: &Operator, positions: Vec<usize>) -> Operator {
    match held {
        Operator::Held { id, .. } => Operator::Held { id: *id, positions },
        Operator::Values(rows) => {
            Operator::Values(rows.iter().map(|row| positions.iter().map(|&at| row[at].clone()).collect()).collect())
        }
        other => unreachable!("{other:?} is no held result"),
    }
}
