//! The derived tables that would serve a shape of query whatever its literals, with their sizes and what they would save.

use std::{collections::HashSet, sync::Arc};

use itertools::Itertools;
use model::{
    Aggregate, Column, ColumnStats, Expr, FullName, Result, SortKey, Table, TableColumn, TableId, TableStats, Type,
    derived::{Available, Definition, Demand, Lag, Layout, Measure},
    logical::{Logical, Names, Query},
};

use super::{
    algebra::{Algebra, width},
    block::Block,
    choose::whole_cost,
    queries::build,
    rollup::own_conditions,
};
use crate::{
    Context, Goal, Planner,
    costing::{
        cost::encoded_row_bytes,
        estimate::{ColumnEstimate, Estimate},
    },
    prepare::conditions::{number, restriction, substitute},
};

/// One core scans and groups this many rows in about ten milliseconds.
const ROWS_PER_PART: f64 = 500_000.0;

/// With more parts than this share of the nodes, it might as well be on all, and have a key that joins can use.
const MOST_PARTS_SHARE: f64 = 0.25;
const MOST_PARTS: f64 = 64.0;

/// Each candidate has the tables with at least one of these shares of the largest one's rows.
const TABLE_SHARES: [f64; 3] = [0.0, 0.03, 0.2];

/// A rollup with this share of its largest table's rows still saves nearly everything.
const FEW_ROWS_SHARE: f64 = 0.02;

/// For each use: three replicas are written once, and read a hundred times.
const STORED_BYTE_COST: f64 = 0.03;

/// Row groups are too large for a third sort key to rule any out.
const MOST_SORT_KEYS: usize = 2;

/// A key with fewer values than this for each node would spread rows unevenly.
const VALUES_PER_NODE: f64 = 20.0;

/// Costs weigh bytes far above CPU, so an exchange has a smaller share of a statement's time than of its cost.
const SAVED_BY_COPY: f64 = 0.5;

/// Few groups have more rows than this, and fewer still have only the greatest values.
const ROOM_ROWS: f64 = 1e8;

/// About how many rows are encoded together on disk.
const PAGE_ROWS: f64 = 4096.0;

#[derive(Clone, Debug)]
pub struct Proposal {
    pub definition: Definition,
    pub rows: u64,
    /// Of one replica.
    pub bytes: u64,
    /// Of the demand's cost, by the planner's estimates.
    pub saved_share: f64,
    /// Of the plan that computes it.
    pub build_cost: f64,
}

/// `demands` have one shape, and `bases` has their tables. The best proposal comes first.
///
/// What is the same in all of them may stay a condition. The columns under the other conditions become keys.
pub fn propose(demands: &[Demand], bases: &[Arc<Table>], context: &Context) -> Vec<Proposal> {
    let Some(latest) = demands.last() else { return vec![] };
    if latest.definition.is_copy() {
        return copy(&latest.definition, demands, bases, context).into_iter().collect();
    }
    let mut algebra = Algebra { definition: &latest.definition, bases, names: &mut Names::default() };
    let (rows, binding) = algebra.rolled_up();
    let query = algebra.query(rows);
    let Some(block) = Block::of(&query.root) else { return vec![] };
    // Bringing all groups to the client is no part of the demand.
    let order = vec![SortKey { column: query.output[block.keys.len()], descending: true, nulls_first: false }];
    let root = Logical::Limit { input: Box::new(query.root.clone()), order, offset: 0, count: Some(1) };
    let top = Query { root, ..query.clone() };

    let everywhere = demands.iter().map(|it| parts(&it.definition)).reduce(|a, b| &a & &b).unwrap_or_default();
    let everywhere: HashSet<_> = everywhere.into_iter().map(|it| substitute(it, &binding)).collect();
    let is_fixed = |expr: &Expr| matches!(expr, Expr::Column(_)) || everywhere.contains(expr);
    // A filter that has not varied yet may still do so. Where that costs little, it becomes a key too.
    let is_no_filter =
        |expr: &Expr| is_fixed(expr) && !(block.conditions.contains(expr) && restriction(expr).is_some());

    let rows = |table: TableId| context.stats.get(&table).map_or(0, |it| it.rows);
    let rows_at = |at: usize| block.leaves[at].tables().map(rows).sum::<u64>() as f64;
    let Some(largest) = block.largest(&rows) else { return vec![] };
    let with_share = |share: f64| {
        let is_wanted = |at| rows_at(at) >= share * rows_at(largest) && own_conditions(&block, at).iter().all(is_fixed);
        block.joined_with(largest, &is_wanted)
    };
    let cost = |context| Some(whole_cost(&Planner::new(top.clone(), Goal::Answer, context).ok()?.search()));
    let Some(cost_without) = cost(Context { derived: vec![], ..context.clone() }) else { return vec![] };
    let few_rows = ROWS_PER_PART.min(FEW_ROWS_SHARE * rows_at(largest));
    let proposals = |leaves: Vec<usize>| {
        let sized = |is_fixed: &dyn Fn(&Expr) -> bool| {
            let mut demand = block.demand(&leaves, is_fixed)?;
            if leaves.len() == block.leaves.len() {
                let is_joined = |key: &Expr| latest.joined_by.iter().any(|&at| latest.definition.keys[at] == *key);
                demand.joined_by = demand.definition.keys.iter().positions(is_joined).collect();
            }
            demand.definition.narrow = demand
                .definition
                .measures
                .iter()
                .positions(|it| stays_narrow(it, &demand.definition, context))
                .collect();
            laid_out(demand, bases, context).ok()
        };
        sized(&is_no_filter).filter(|it| it[0].rows as f64 <= few_rows).or_else(|| sized(&is_fixed))
    };
    let priced = |proposal: Proposal| {
        let (mut context, table) = (context.clone(), imagined(&proposal.definition));
        context.stats.insert(table.id, expected_stats(&proposal.definition, proposal.rows, &context).into());
        context.derived =
            vec![Available { definition: proposal.definition.clone().into(), table, lag: Lag::default() }];
        Some(Proposal { saved_share: 1.0 - cost(context)? / cost_without, ..proposal })
    };
    let best =
        |all: Vec<Proposal>| all.into_iter().filter_map(priced).max_by(|a, b| a.saved_share.total_cmp(&b.saved_share));
    // Without its dimensions a rollup is larger, but their changes leave it alone.
    let candidates =
        TABLE_SHARES.map(with_share).into_iter().chain([vec![largest]]).dedup_by(|a, b| a.len() == b.len());
    let proposals = candidates.filter_map(proposals).filter_map(best).filter(|it| it.saved_share > 0.0);
    let worth = |it: &Proposal| it.saved_share * cost_without - STORED_BYTE_COST * it.bytes as f64;
    proposals.sorted_by(|a, b| worth(b).total_cmp(&worth(a))).collect()
}

/// Whether it is a sum of numerics with room for `ROOM_ROWS` rows that each have the product of its columns' greatest values.
fn stays_narrow(measure: &Measure, definition: &Definition, context: &Context) -> bool {
    let (Aggregate::Sum, Type::Numeric(sum), Some(argument)) = (measure.function, measure.ty, &measure.argument) else {
        return false;
    };
    let greatest = |column: Column| {
        let (least, greatest) = base_stats(definition, column, context)?.range.as_ref()?;
        let scale = if let Type::Numeric(it) = column.ty { it.scale } else { 0 };
        Some((number(least)?.abs().max(number(greatest)?.abs()) / 10_f64.powi(scale.into())).max(1.0))
    };
    let limit = 10_f64.powi(i32::from(Definition::NARROW_DIGITS) - i32::from(sum.scale));
    argument.columns().into_iter().map(greatest).product::<Option<f64>>().is_some_and(|most| most * ROOM_ROWS < limit)
}

fn base_stats<'a>(definition: &Definition, column: Column, context: &'a Context) -> Option<&'a ColumnStats> {
    let (relation, position) = Definition::place(column);
    context.stats.get(&definition.relations[relation].table)?.columns.get(position)
}

/// With every column that any of them has read.
fn copy(latest: &Definition, demands: &[Demand], bases: &[Arc<Table>], context: &Context) -> Option<Proposal> {
    let read = demands.iter().flat_map(|it| &it.definition.keys);
    let definition = Definition { keys: latest.keys.iter().chain(read).unique().cloned().collect(), ..latest.clone() };
    let (estimate, build_cost) = estimate(&definition, bases, context).ok()?;
    let (rows, bytes) = (estimate.rows as u64, (estimate.rows * encoded_row_bytes(&estimate, PAGE_ROWS)) as u64);
    Some(Proposal { definition, rows, bytes, saved_share: SAVED_BY_COPY, build_cost })
}

fn estimate(definition: &Definition, bases: &[Arc<Table>], context: &Context) -> Result<(Estimate, f64)> {
    let query = build(definition, bases, &imagined(definition));
    let plan = Planner::as_written(query, Goal::Answer, context.clone())?.search();
    Ok((plan.estimate.clone(), whole_cost(&plan)))
}

fn imagined(definition: &Definition) -> Arc<Table> {
    definition.table(TableId(u32::MAX), FullName::public("proposed")).into()
}

/// The demand's definition with each layout that may suit its size. There is at least one. What they save is left open.
pub fn laid_out(demand: Demand, bases: &[Arc<Table>], context: &Context) -> Result<Vec<Proposal>> {
    let Demand { mut definition, joined_by, .. } = demand;
    let (estimate, build_cost) = estimate(&definition, bases, context)?;
    let (owners, distinct) =
        (context.assignment.owners().len() as f64, |&at: &usize| estimate.columns[at].distinct as u64);
    let parts = (estimate.rows / ROWS_PER_PART).max(1.0).log2().ceil().exp2();
    let spreading = |keys: Vec<usize>| {
        keys.into_iter().max_by_key(distinct).filter(|at| distinct(at) as f64 >= VALUES_PER_NODE * owners)
    };
    let all = (0..definition.keys.len()).collect_vec();
    let mut layouts = vec![];
    if parts > 1.0 && !all.is_empty() {
        layouts
            .push(Layout::Hashed(spreading(joined_by).or_else(|| spreading(all.clone())).map_or(all, |key| vec![key])));
    }
    if parts <= (MOST_PARTS_SHARE * owners).min(MOST_PARTS) || layouts.is_empty() {
        layouts.push(Layout::Parts(parts.min(MOST_PARTS) as u8));
    }
    // The more values a key has, the narrower a range of them is likely to be.
    definition.order.sort_by_key(|at| std::cmp::Reverse(distinct(at)));
    definition.order.truncate(MOST_SORT_KEYS);
    let (rows, bytes) = (estimate.rows as u64, (estimate.rows * encoded_row_bytes(&estimate, PAGE_ROWS)) as u64);
    let with = |layout| Proposal {
        definition: Definition { layout, ..definition.clone() },
        rows,
        bytes,
        saved_share: 0.0,
        build_cost,
    };
    Ok(layouts.into_iter().map(with).collect())
}

/// Until a derived table has been analyzed, each of its keys is taken to be like the columns that it is made from.
pub fn expected_stats(definition: &Definition, rows: u64, context: &Context) -> TableStats {
    let base = |column| base_stats(definition, column, context);
    let with_values = |ty, distinct| {
        let width_bytes = ColumnEstimate::guess(Definition::column(0, 0, ty), 1.0).width_bytes;
        ColumnStats { distinct, width_bytes, ..ColumnStats::default() }
    };
    let of_key = |key: &Expr| match key {
        &Expr::Column(column) => base(column).map(|it| ColumnStats { frequent: vec![], ..it.clone() }),
        _ => Some(with_values(
            key.ty(),
            key.columns().into_iter().map(|it| Some(base(it)?.distinct)).product::<Option<_>>()?,
        )),
    };
    let stats = |(at, column): (usize, &TableColumn)| match definition.layout {
        Layout::Parts(parts) if at == width(definition) => with_values(column.ty, parts.into()),
        _ => definition.keys.get(at).and_then(of_key).unwrap_or_else(|| with_values(column.ty, rows as f64)),
    };
    TableStats { rows, columns: imagined(definition).columns.iter().enumerate().map(stats).collect(), sample: None }
}

fn parts(definition: &Definition) -> HashSet<&Expr> {
    let mut parts = HashSet::new();
    definition.exprs().for_each(|expr| expr.walk(&mut |part| _ = parts.insert(part)));
    parts
}
