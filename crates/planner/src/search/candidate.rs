//! A plan that the search is weighing, with what it delivers, where, and at what price.

use std::sync::Arc;

use model::{
    Column, Expr, interrupt,
    plan::{Exceptions, Join, Operator, Route, Side},
};

use crate::{
    Technique,
    costing::{cost, estimate::Estimate},
    prepare::{conditions::hashes_as, graph::Set},
    search::partitioning::Partitioning,
};

/// More partitionings than this are rarely all of use, and each multiplies the work of the joins above.
const MAX_CHOICES: usize = 6;

#[derive(Clone, Debug)]
pub struct Candidate {
    pub step: Step,
    pub inputs: Vec<Arc<Candidate>>,
    pub estimate: Estimate,
    pub partitioning: Partitioning,
    /// With that of its inputs.
    pub cost: f64,
    /// If its rows are partial results of the aggregation above the joins: how many are left for each original row.
    pub summarized: Option<f64>,
    /// The way to send less that this step is there for.
    pub technique: Option<Technique>,
}

#[derive(Clone, Debug)]
pub enum Step {
    /// An operator without inputs, and what EXPLAIN calls it.
    Source(Arc<Operator>, Arc<str>),
    Local(Arc<Operator>),
    /// With the side to build from and, if it is one of the query's own joins, which.
    Join(Arc<Join>, Side, Option<Sides>),
    /// With the bytes that it is expected to move.
    Exchange(Route, Exceptions, f64),
    /// The input is to be held and measured, and the plan above made again, before anything above runs.
    Checkpoint(Checkpoint),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Sides {
    pub graph: usize,
    pub left: Set,
    pub right: Set,
}

#[derive(Clone, Copy, Debug)]
pub struct Checkpoint {
    pub origin: Origin,
    /// The rows that the origin was thought to have when neither summarized nor reduced.
    pub full_rows: f64,
    /// Rows that will find no match later have been dropped already.
    pub reduced: bool,
}

/// The part of the query that a held result stands for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Origin {
    Shared(usize),
    /// One of `Search::twins`, on every node.
    Twin(usize),
    /// A LIMIT of the rows that pass a threshold. It stands for the whole LIMIT only if it has found all of its `rows`.
    Trial {
        id: usize,
        rows: u64,
    },
    /// The first rows of one turn of a LIMIT over a UNION ALL.
    Turn {
        id: usize,
        at: usize,
    },
    /// The input of a sort or a window that is cut into ranges.
    Ranged(usize),
    /// The bounds of its ranges.
    Bounds(usize),
    /// The results of its pieces, before they are corrected.
    Pieces(usize),
    Relations {
        graph: usize,
        set: Set,
    },
}

impl Candidate {
    pub fn source(operator: Operator, name: &str, estimate: Estimate, partitioning: Partitioning) -> Self {
        interrupt::poll();
        let step = Step::Source(Arc::new(operator), name.into());
        let partitioning = partitioning.map(|column| estimate.has(column).then_some(column));
        Self { step, inputs: vec![], estimate, partitioning, cost: 0.0, summarized: None, technique: None }
    }

    /// How many nodes share its rows.
    pub fn nodes(&self) -> f64 {
        self.partitioning.nodes().len().max(1) as f64
    }

    pub fn rows(&self) -> f64 {
        self.estimate.rows
    }

    /// A step that leaves the rows as they are.
    pub fn wrapped(self: &Arc<Self>, step: Step, cost: f64) -> Self {
        Self {
            step,
            inputs: vec![self.clone()],
            estimate: self.estimate.clone(),
            partitioning: self.partitioning.clone(),
            cost: self.cost + cost,
            summarized: self.summarized,
            technique: None,
        }
    }

    /// An operator that runs where the rows are, and leaves them there.
    pub fn then(self: &Arc<Self>, operator: Operator, estimate: Estimate) -> Self {
        interrupt::poll();
        let exprs = if let Operator::Map(exprs) = &operator { &exprs[..] } else { &[] };
        let partitioning = self.partitioning.map(|column| {
            let copies = exprs.iter().filter(move |(_, expr)| hashes_as(expr) == Some(column)).map(|it| it.0);
            copies.chain([column]).filter(|&column| estimate.has(column))
        });
        Self {
            step: Step::Local(Arc::new(operator)),
            inputs: vec![self.clone()],
            estimate,
            partitioning,
            cost: self.cost + cost::work(self.rows(), self.nodes()),
            summarized: self.summarized,
            technique: None,
        }
    }

    /// Delivers exactly `columns`, some of which `exprs` may compute.
    pub fn project(self: &Arc<Self>, columns: &[Column], exprs: Vec<(Column, Expr)>) -> Arc<Self> {
        if exprs.is_empty() && self.estimate.delivered() == columns {
            return self.clone();
        }
        let estimate = self.estimate.project(columns, &exprs);
        Arc::new(self.then(Operator::Map(exprs), estimate))
    }

    /// The same plan, said to be partitioned otherwise: a replicated one that is run on one node is single.
    pub fn placed(&self, partitioning: Partitioning) -> Arc<Self> {
        Arc::new(Self { partitioning, ..self.clone() })
    }

    pub fn with_rows(&self, rows: f64) -> Arc<Self> {
        Arc::new(Self { estimate: Estimate { rows, ..self.estimate.clone() }, ..self.clone() })
    }

    pub fn using(self: Arc<Self>, technique: Technique) -> Arc<Self> {
        Arc::new(Self { technique: Some(technique), ..Arc::unwrap_or_clone(self) })
    }

    pub fn is_exchange(&self) -> bool {
        matches!(self.step, Step::Exchange(..))
    }

    /// Whether it is a gather of a point plan.
    pub fn is_fetch(&self) -> bool {
        self.technique == Some(Technique::PointLookups)
    }

    /// For an input of a join: the exchange that brings its rows, which may have been merged since.
    pub fn arrival(&self) -> Option<&Self> {
        let mut plan = self;
        if self.technique == Some(Technique::EarlyAggregation) {
            while let Step::Local(_) = plan.step {
                plan = &plan.inputs[0];
            }
        }
        plan.is_exchange().then_some(plan)
    }

    pub fn is_aggregate(&self) -> bool {
        matches!(&self.step, Step::Local(operator) if matches!(**operator, Operator::Aggregate(_)))
    }

    /// Its cost, and a little for its rows, since partial results of one set may be more or less merged.
    pub fn score(&self) -> f64 {
        let score = self.cost + if self.summarized.is_some() { self.rows() } else { 0.0 };
        // An estimate that makes no sense may cost a good plan, but never leave a query without any.
        if score.is_nan() { f64::INFINITY } else { score }
    }

    pub fn walk<'a>(&'a self, visit: &mut impl FnMut(&'a Self)) {
        self.find(&mut vec![], &mut |it| {
            visit(it);
            false
        });
    }

    pub fn any(&self, test: &impl Fn(&Self) -> bool) -> bool {
        self.find(&mut vec![], &mut |it| test(it))
    }

    /// What is below a checkpoint may be read several times, at every level of a plan, and is looked at only once.
    fn find<'a>(&'a self, seen: &mut Vec<&'a Arc<Self>>, test: &mut impl FnMut(&'a Self) -> bool) -> bool {
        if test(self) {
            return true;
        }
        if let Step::Checkpoint(_) = self.step {
            if seen.iter().any(|it| Arc::ptr_eq(it, &self.inputs[0])) {
                return false;
            }
            seen.push(&self.inputs[0]);
        }
        self.inputs.iter().any(|input| input.find(seen, test))
    }
}

/// The cheapest plans of one result, one for each partitioning, cheapest first. A more expensive one is kept because
/// its partitioning may spare a later join, grouping or window its exchange. Keys that nothing above reads are no
/// longer delivered, so only partitionings that may be of use differ.
#[derive(Clone, Default)]
pub struct Choices(Vec<Arc<Candidate>>);

impl Choices {
    pub fn add(&mut self, new: Arc<Candidate>) {
        interrupt::poll();
        let alike = |old: &Arc<Candidate>| old.summarized.is_some() == new.summarized.is_some();
        if let Some(at) = self.0.iter().position(|old| alike(old) && old.partitioning == new.partitioning) {
            if self.0[at].score() <= new.score() {
                return;
            }
            self.0.remove(at);
        }
        self.0.insert(self.0.partition_point(|old| old.score() <= new.score()), new.clone());
        if self.0.iter().filter(|old| alike(old)).count() > MAX_CHOICES {
            self.0.remove(self.0.iter().rposition(alike).expect("there are several"));
        }
    }

    /// Drops the plans that cost more than `slack` beyond the cheapest of their form.
    pub fn trim(&mut self, slack: impl Fn(&Candidate) -> f64) {
        let limits =
            [false, true].map(|form| self.cheapest(form).map_or(0.0, |best| best.score() + slack(best).max(0.0)));
        self.0.retain(|it| it.score() <= limits[usize::from(it.summarized.is_some())]);
    }

    pub fn cheapest(&self, summarized: bool) -> Option<&Arc<Candidate>> {
        self.0.iter().find(|it| it.summarized.is_some() == summarized)
    }

    pub fn least_cost(&self) -> f64 {
        self.0.iter().map(|it| it.cost).fold(f64::INFINITY, f64::min)
    }

    pub fn best(&self) -> &Arc<Candidate> {
        self.0.first().expect("every result has a plan: at worst, all of its rows go to one node")
    }

    pub fn iter(&self) -> impl Iterator<Item = &Arc<Candidate>> {
        self.0.iter()
    }
}

impl FromIterator<Arc<Candidate>> for Choices {
    fn from_iter<I: IntoIterator<Item = Arc<Candidate>>>(candidates: I) -> Self {
        let mut choices = Self::default();
        candidates.into_iter().for_each(|candidate| choices.add(candidate));
        choices
    }
}
