//! Which derived tables a query reads. Each rewrite is planned in full, with its difference, and is kept if it costs less.

use std::{
    collections::{BTreeMap, HashSet},
    sync::Arc,
};

use itertools::Itertools;
use model::{
    Result,
    derived::Available,
    logical::{Logical, Names, Query},
};

use super::{
    block::{Block, table_scan},
    check::check,
    copy::Selection,
    propose::expected_stats,
    rollup::Match,
};
use crate::{
    Context, Goal, Planner,
    prepare::normalize::normalize,
    report::explain::count,
    search::candidate::{Candidate, Checkpoint, Origin, Step},
    stages::tables,
};

/// Each trial plans the whole query once more.
const MOST_TRIALS: usize = 8;
const MOST_TRIALS_PER_PLACE: usize = 2;

/// Making another plan would take about as long as running one of this cost.
const NEGLIGIBLE_COST: f64 = 10_000.0;

/// Opening a scan on one node, and the join or union above it. Costs leave that out, since all plans of one query have the
/// same scans. A difference has many more (journal 1501).
const SCAN_COST: f64 = 800.0;

/// A difference of more than a few scans takes long to plan, and seldom gains if they alone cost this share of the query (journal 1781).
const FEW_SCANS: usize = 4;
const MOST_SCANS_SHARE: f64 = 0.2;

/// The derived tables that a plan reads.
#[derive(Clone, Default)]
pub struct Reuse {
    pub tables: Vec<Available>,
    pub saved_share: f64,
    /// For EXPLAIN.
    pub lines: Vec<String>,
    /// The plan that has won, so that the first stage need not search for it again.
    pub searched: Option<Arc<Candidate>>,
}

/// One of a query's trees, and then one input at each level.
pub type Path = Vec<usize>;

pub fn cheapest(query: Query, goal: Goal, mut context: Context) -> Result<Planner> {
    let bases = query.shared.iter().chain([&query.root]).flat_map(tables).cloned().collect_vec();
    let read: HashSet<_> = bases.iter().map(|table| table.id).collect();
    let mut available = std::mem::take(&mut context.derived);
    available.retain(|it| context.settings.reuse && it.definition.relations.iter().all(|it| read.contains(&it.table)));
    if available.is_empty() {
        return Planner::as_written(query, goal, context);
    }
    for Available { definition, table, .. } in &available {
        if let Some(rows) = context.stats.get(&table.id).filter(|it| it.columns.is_empty()).map(|it| it.rows) {
            context.stats.insert(table.id, expected_stats(definition, rows, &context).into());
        }
    }
    available.sort_by_key(|it| context.stats.get(&it.table.id).map_or(u64::MAX, |it| it.rows));

    let mut contest = Contest { written: &query, goal: &goal, context: &context, written_cost: None, best: None };
    let (mut current, mut used, mut trials) = (normalized(&query), vec![], 0);
    // Rollups go first, since none would match a table whose scan has been replaced.
    for is_copy in [false, true] {
        for path in places(&current, is_copy) {
            let rivals = available.iter().filter(|it| it.definition.is_copy() == is_copy);
            let mut winner = None;
            for (rewritten, table) in
                rewrites(&current, &path, rivals, MOST_TRIALS_PER_PLACE.min(MOST_TRIALS - trials))?
            {
                trials += 1;
                if contest.is_won_by(&rewritten, is_copy, context.settings.prefers_derived && winner.is_none())? {
                    winner = Some((rewritten, table));
                }
            }
            if let Some((rewritten, table)) = winner {
                current = rewritten;
                used.push(table.clone());
            }
        }
    }
    let Some((cost, mut planner)) = contest.best else { return Planner::as_written(query, goal, context) };
    let tables = used.into_iter().unique_by(|it| it.table.id).collect_vec();
    let line = |Available { definition, table, lag }: &Available| {
        let changed = bases.iter().unique_by(|it| it.id).filter(|it| definition.bases().contains(&it.id));
        let changed = changed.map(|it| (it, lag.of(it.id))).filter(|it| it.1.rows() > 0);
        let mut changed = changed.map(|(base, it)| {
            format!("{} added to and {} deleted from {}", count(it.added as f64), count(it.deleted as f64), base.name)
        });
        match changed.join(", ") {
            none if none.is_empty() => format!("Derived table {}: up to date", table.name),
            some => format!("Derived table {}: with the rows changed since, at most {some}", table.name),
        }
    };
    let saved_share = contest.written_cost.map_or(0.0, |written| (1.0 - cost / written).max(0.0));
    planner.reuse = Reuse { lines: tables.iter().map(line).collect(), tables, saved_share, ..planner.reuse };
    Ok(planner)
}

/// The query as it was written is planned only once a rewrite has to be compared with it.
struct Contest<'a> {
    written: &'a Query,
    goal: &'a Goal,
    context: &'a Context,
    written_cost: Option<f64>,
    best: Option<(f64, Planner)>,
}

impl Contest<'_> {
    fn is_won_by(&mut self, query: &Query, reads_copy: bool, insists: bool) -> Result<bool> {
        let least_cost = self.cost_of_more_scans(query);
        let is_doubtful = reads_copy || least_cost > 0.0 || self.best.is_some();
        let most_share = if self.more_scans(query) > FEW_SCANS { MOST_SCANS_SHARE } else { 1.0 };
        if !insists && is_doubtful && self.cost_to_beat()? < least_cost / most_share + NEGLIGIBLE_COST {
            return Ok(false);
        }
        let trial = self.planned(query)?;
        let wins = insists || !is_doubtful && trial.0 < NEGLIGIBLE_COST || trial.0 < self.cost_to_beat()?;
        if wins {
            self.best = Some(trial);
        }
        Ok(wins)
    }

    fn cost_to_beat(&mut self) -> Result<f64> {
        let best = match self.best.take() {
            Some(best) => best,
            None => self.planned(self.written).inspect(|written| self.written_cost = Some(written.0))?,
        };
        Ok(self.best.insert(best).0)
    }

    fn planned(&self, query: &Query) -> Result<(f64, Planner)> {
        let mut planner = Planner::as_written(query.clone(), self.goal.clone(), self.context.clone())?;
        let plan = planner.search();
        let cost = whole_cost(&plan) + self.cost_of_more_scans(query);
        planner.reuse.searched = Some(plan);
        Ok((cost, planner))
    }

    fn cost_of_more_scans(&self, query: &Query) -> f64 {
        SCAN_COST * (self.more_scans(query) * self.context.assignment.owners().len()) as f64
    }

    fn more_scans(&self, query: &Query) -> usize {
        let scans = |query: &Query| query.shared.iter().chain([&query.root]).flat_map(tables).count();
        scans(query).saturating_sub(scans(self.written))
    }
}

impl Planner {
    /// Its stages read these, and the changes of their base tables, beside the query's own tables.
    pub fn derived_used(&self) -> &[Available] {
        &self.reuse.tables
    }

    /// The share of its estimated cost that they save. It is zero where a rollup was so cheap that no rival was planned.
    pub fn saved_share(&self) -> f64 {
        self.reuse.saved_share
    }
}

/// With that of the shared results, which their readers do not pay for.
pub fn whole_cost(plan: &Candidate) -> f64 {
    let mut shared = BTreeMap::new();
    plan.walk(&mut |it| {
        if let Step::Checkpoint(Checkpoint { origin: Origin::Shared(index), .. }) = it.step {
            shared.insert(index, it.inputs[0].cost);
        }
    });
    plan.cost + shared.values().sum::<f64>()
}

/// The query with each of the first few `rivals` that match at `path`.
fn rewrites<'a>(
    query: &Query,
    path: &Path,
    rivals: impl Iterator<Item = &'a Available>,
    most: usize,
) -> Result<Vec<(Query, &'a Available)>> {
    let (node, mut rivals, mut found) = (at(query, path), rivals.peekable(), vec![]);
    if most == 0 || rivals.peek().is_none() {
        return Ok(found);
    }
    let (block, selection, mut names) = (Block::of(node), Selection::of(node, query), query.names.clone());
    for available in rivals {
        let rewritten = match (&block, &selection) {
            (Some(block), _) => rolled_up(block, available, &mut names)?,
            (_, Some(selection)) => selection.rewrite(available, &mut names),
            _ => None,
        };
        let Some(rewritten) = rewritten else { continue };
        let mut query = Query { names: names.clone(), ..query.clone() };
        let tree = query.shared.get_mut(path[0]).unwrap_or(&mut query.root);
        *path[1..].iter().fold(tree, |node, &input| node.inputs_mut().swap_remove(input)) = rewritten;
        found.push((query, available));
        if found.len() == most {
            break;
        }
    }
    Ok(found)
}

fn rolled_up(block: &Block, available: &Available, names: &mut Names) -> Result<Option<Logical>> {
    let Some(found) = Match::find(block, &available.definition, names) else { return Ok(None) };
    check(block, &available.definition, &found)?;
    Ok(found.rewrite(block, available, names))
}

/// The aggregations, or else the scans with their filters. Inner ones come first, so no rewrite moves one that is still to come.
pub fn places(query: &Query, of_scans: bool) -> Vec<Path> {
    fn visit(node: &Logical, of_scans: bool, path: &mut Path, found: &mut Vec<Path>) {
        let is_scan = table_scan(if let Logical::Filter { input, .. } = node { input } else { node }).is_some();
        for (at, input) in node.inputs().into_iter().enumerate().filter(|_| !is_scan) {
            path.push(at);
            visit(input, of_scans, path, found);
            path.pop();
        }
        if if of_scans { is_scan } else { matches!(node, Logical::Aggregate { .. }) } {
            found.push(path.clone());
        }
    }
    let mut found = vec![];
    for (at, tree) in query.shared.iter().chain([&query.root]).enumerate() {
        visit(tree, of_scans, &mut vec![at], &mut found);
    }
    found
}

pub fn at<'a>(query: &'a Query, path: &Path) -> &'a Logical {
    path[1..].iter().fold(query.shared.get(path[0]).unwrap_or(&query.root), |node, &input| node.inputs()[input])
}

pub fn normalized(query: &Query) -> Query {
    let mut query = query.clone();
    crate::prepare::barriers::remove(&mut query);
    Query { shared: query.shared.into_iter().map(normalize).collect(), root: normalize(query.root), ..query }
}
