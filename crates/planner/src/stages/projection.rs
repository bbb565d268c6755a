//! Works out from the meters of a running stage how large its results will be, and what finishing it will cost.

use itertools::Itertools;
use model::{
    alarm::Reading,
    plan::{Operator, Route, Side},
};

use crate::{
    costing::{corrections::Corrections, cost, resize},
    search::candidate::{Candidate, Step},
};

/// The first rows of an operator may come from a few keys. Nothing is concluded from fewer than this.
const TELLING_ROWS: f64 = 1000.0;

/// An estimate is corrected if it was too low by more than this factor.
const REFUTED: f64 = 1.5;

pub struct Projection<'a> {
    readings: std::slice::Iter<'a, Reading>,
    /// As `Settings::size_scale`.
    size_scale: f64,
    owners: f64,
    pub corrections: Corrections,
    /// The step that was furthest over the estimate for its true inputs: that factor, the step, and its projected rows.
    pub worst: Option<(f64, &'a Candidate, f64)>,
    pub cost_left: f64,
}

/// Of one operator.
#[derive(Clone, Copy)]
pub struct Outlook {
    /// In the end. It is never below the estimate, since runtime filters hide rows from the meters.
    pub rows: f64,
    /// What the search would expect with the corrections. It is less if an operator that has none is to blame.
    explained_rows: f64,
    /// From 0 to 1.
    progress: f64,
}

impl<'a> Projection<'a> {
    pub fn new(readings: &'a [Reading], size_scale: f64, owners: f64, corrections: Corrections) -> Self {
        Self { readings: readings.iter(), size_scale, owners, corrections, worst: None, cost_left: 0.0 }
    }

    /// Takes the readings of `plan`, whose fragment runs on `nodes` nodes.
    pub fn of(&mut self, plan: &'a Candidate, nodes: f64) -> Outlook {
        let reading = self.readings.next().copied().unwrap_or_default();
        let inputs = match &plan.step {
            // Below it, each row counts once for each node that reads it.
            Step::Exchange(_, exceptions, _) if exceptions.holders_read => {
                plan.inputs[0].walk(&mut |_| _ = self.readings.next());
                vec![Outlook { rows: plan.rows(), explained_rows: plan.rows(), progress: 0.0 }]
            }
            Step::Exchange(..) => vec![self.of(&plan.inputs[0], plan.inputs[0].nodes())],
            _ => plan.inputs.iter().map(|input| self.of(input, nodes)).collect(),
        };
        let given = |of: fn(&Outlook) -> f64| {
            resize::rows(plan, &inputs.iter().map(of).collect_vec()).max(plan.rows()).max(1.0)
        };
        let (rows, progress) = self.extrapolate(plan, reading, given(|it| it.rows), &inputs);
        let mut outlook = Outlook { rows, explained_rows: given(|it| it.explained_rows), progress };
        let factor = rows / outlook.explained_rows;
        if factor > REFUTED && self.corrections.note(plan, rows, factor) {
            outlook.explained_rows = rows;
            self.worst = self.worst.filter(|worst| worst.0 > factor).or(Some((factor, plan, rows)));
        }
        self.cost_left += self.cost_left(plan, nodes, outlook, &inputs);
        outlook
    }

    /// The final rows and the progress of a step whose inputs would make it deliver `implied` rows.
    fn extrapolate(&self, plan: &Candidate, reading: Reading, implied: f64, inputs: &[Outlook]) -> (f64, f64) {
        let nodes = f64::from(reading.nodes.max(1));
        let seen = reading.rows as f64 * self.size_scale / if is_on_every_node(plan) { nodes } else { 1.0 };
        if reading.nodes > 0 && reading.ended_nodes == reading.nodes {
            return (seen.max(plan.rows()).max(1.0), 1.0);
        }
        let consumed = match &plan.step {
            Step::Join(_, build, _) => Some(inputs[usize::from(*build == Side::Left)].progress),
            Step::Source(operator, _) | Step::Local(operator) => match &**operator {
                Operator::Scan(_) => Some(f64::from(reading.scanned_permille) / 1000.0 / nodes),
                Operator::Filter(_) | Operator::Map(_) | Operator::Stamp(_) => Some(inputs[0].progress),
                _ => None,
            },
            _ => None,
        };
        let (rows, progress) = match consumed {
            Some(consumed) if consumed > 0.0 && seen >= TELLING_ROWS => (seen / consumed, consumed),
            Some(consumed) => (implied.max(seen), consumed),
            None => (implied.max(seen), seen / implied.max(seen)),
        };
        // Input counts as consumed once it is taken, and one batch may make any number of rows. An operator that is past
        // its estimate is as likely to be in its first half as in its second.
        if seen > implied * REFUTED && progress > 0.5 {
            let rows = (2.0 * seen).min(plan.estimate.most_rows).max(rows);
            return (rows, seen / rows);
        }
        (rows.max(plan.rows()).max(1.0), progress)
    }

    fn cost_left(&self, plan: &Candidate, nodes: f64, own: Outlook, inputs: &[Outlook]) -> f64 {
        let cost = own_cost(plan);
        match plan.step {
            Step::Exchange(..) => cost * resize::traffic(plan, own.rows, nodes).cost * (1.0 - own.progress),
            _ => {
                let handled = inputs.iter().chain([&own]);
                let left = handled.map(|it| it.rows * (1.0 - it.progress)).sum::<f64>();
                let expected = plan.rows() + plan.inputs.iter().map(|it| it.rows()).sum::<f64>();
                // A wait for the busiest node does not grow in proportion: there is none while the rows are few.
                let waiting = |rows| cost::crowding(rows, 1.0 / nodes, self.owners);
                let [before, now] = [plan.rows(), own.rows]
                    .map(|rows| if matches!(plan.step, Step::Join(..)) { waiting(rows) } else { 0.0 });
                (cost - before).max(0.0) * left / expected.max(1.0) + now * (1.0 - own.progress)
            }
        }
    }
}

/// Whether each node that runs it delivers all of its rows.
pub fn is_on_every_node(plan: &Candidate) -> bool {
    plan.partitioning.is_replicated() && !matches!(plan.step, Step::Exchange(Route::ToNode(_), ..))
}

/// The cost of all that `plan` has yet to compute. Unlike `Candidate::cost`, it has that of shared results in it.
pub fn full_cost(plan: &Candidate) -> f64 {
    let mut sum = 0.0;
    plan.walk(&mut |it| sum += own_cost(it));
    sum
}

fn own_cost(plan: &Candidate) -> f64 {
    (plan.cost - plan.inputs.iter().map(|it| it.cost).sum::<f64>()).max(0.0)
}
