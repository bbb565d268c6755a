//! What stopped stages have shown of the estimates. These only ever raise one, and nothing takes them for a measurement.

use model::{
    Column, Expr,
    plan::{Operator, Scan},
};

use crate::{
    prepare::graph::{Graph, Set, includes},
    search::candidate::{Candidate, Sides, Step},
};

#[derive(Clone, Default)]
pub struct Corrections {
    /// Each with its rows. The others have the factor by which they exceeded the estimate for their true inputs.
    scans: Vec<(Scan, f64)>,
    filters: Vec<(Expr, f64)>,
    /// By their keys, and whether they are partial.
    groupings: Vec<(Vec<Column>, bool, f64)>,
    /// With the columns that their conditions read.
    joins: Vec<(Sides, Vec<Column>, f64)>,
}

impl Corrections {
    /// Notes that the top step of `plan` delivers `rows`, of which its inputs explain only one in `factor`. Says whether
    /// the next search will know.
    pub fn note(&mut self, plan: &Candidate, rows: f64, factor: f64) -> bool {
        match &plan.step {
            Step::Join(join, _, Some(sides)) => {
                let keys = join.keys.iter().flat_map(|key| [key.left, key.right]);
                self.joins.push((*sides, keys.chain(join.residual.columns()).collect(), factor));
            }
            Step::Source(operator, _) | Step::Local(operator) => match &**operator {
                Operator::Scan(scan) => self.scans.push((scan.clone(), rows)),
                Operator::Filter(condition) => self.filters.push((condition.clone(), factor)),
                Operator::Aggregate(it) => self.groupings.push((it.keys.clone(), it.partial, factor)),
                _ => return false,
            },
            _ => return false,
        }
        true
    }

    pub fn scan_rows(&self, scan: &Scan) -> Option<f64> {
        self.scans.iter().rev().find(|it| it.0 == *scan).map(|it| it.1)
    }

    pub fn of_filter(&self, condition: &Expr) -> f64 {
        self.filters.iter().filter(|it| it.0 == *condition).map(|it| it.1).product()
    }

    pub fn of_grouping(&self, keys: &[Column], partial: bool) -> f64 {
        let is_same = |theirs: &[Column]| theirs.len() == keys.len() && theirs.iter().all(|key| keys.contains(key));
        self.groupings.iter().filter(|it| it.1 == partial && is_same(&it.0)).map(|it| it.2).product()
    }

    /// A join's error is blamed on the relations that its conditions connect, and counts wherever those first meet. If it
    /// counted only for the two sides that were seen, the search would flee to another order with the same join in it.
    pub fn of_join(&self, graph: &Graph, left: Set, right: Set) -> f64 {
        let meets_here = |(sides, columns, _): &&(Sides, Vec<Column>, f64)| {
            let blamed = blamed(graph, sides.left, columns) | blamed(graph, sides.right, columns);
            includes(left | right, blamed) && !includes(left, blamed) && !includes(right, blamed)
        };
        self.joins.iter().filter(|it| it.0.graph == graph.id).filter(meets_here).map(|it| it.2).product()
    }
}

/// The relations of one side that a join reads. Of several with an equal key, the largest is likeliest to repeat it.
fn blamed(graph: &Graph, side: Set, columns: &[Column]) -> Set {
    let size = |relation: &Set| {
        let scans = graph.relations[relation.trailing_zeros() as usize].node.scans();
        scans.iter().map(|scan| scan.estimate.rows).sum::<f64>() as u64
    };
    let relation = |&column: &Column| {
        let own = graph.relations_of(&[column]) & side;
        let class = graph.classes.iter().find(|class| class.contains(&(own, column)));
        class.into_iter().flatten().map(|member| member.0).filter(|it| it & side != 0).max_by_key(size).unwrap_or(own)
    };
    Some(columns.iter().map(relation).fold(0, |all, one| all | one)).filter(|&read| read != 0).unwrap_or(side)
}
