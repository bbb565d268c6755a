//! The proofs for a long statement's steps: that each is right on the nodes of an attempt, and that its waves add up to it.

use std::{collections::HashMap, sync::Arc};

use expression::is_volatile;
use model::{
    Assignment, Column, Distribution, HeldId, NodeId, Result,
    kept::{Kept, Place},
    logical::JoinKind,
    plan::{Exchange, Hop, Hot, Job, Nodes, Operator, Plan, Route, Scan, Sink, Source, Stage},
};

use super::{Part, Rows, Validator, invalid, require};
use crate::{
    Goal,
    steps::{End, Step},
};

impl Validator {
    pub fn check_step(&self, step: &Step, assignment: &Arc<Assignment>) -> Result<()> {
        let mut stamps = [false; 2];
        step.plan.walk(&mut |plan| match plan.operator {
            Operator::ShardStamp(_) => stamps[0] = true,
            Operator::Exchange(Exchange { route: Route::ToNode(_), .. }) => stamps[1] = true,
            _ => {}
        });
        require(stamps != [true; 2], "a shard's number would be taken for a node's")?;
        let mut pads_hot_keys = false;
        step.plan.walk(&mut |plan| {
            let is_hot = |input: &Plan| match &input.operator {
                Operator::Scan(Scan { source: Source::Kept(it), .. }) => matches!(it.place, Place::ByKeyUnlessHot(..)),
                _ => false,
            };
            let hot = |input: &Plan| hot_keys_of(&input.operator).cloned();
            pads_hot_keys |=
                plan.inputs.iter().any(is_hot) && pads_copies(&plan.operator, hot(&plan.inputs[0]).as_ref());
        });
        require(!pads_hot_keys, "a kept row of a hot key could be padded in many shards")?;
        match &step.end {
            End::Adopt(_) | End::Measure(_) => Ok(()),
            _ => self.on(assignment.clone()).check_end(&step.end, step.plan.clone(), &step.nodes),
        }
    }

    /// Whether the step gives the same rows if its scans read some splits at a time.
    ///
    /// It does if it is right with each shard on a node of its own, since a wave is then a run on some of those nodes.
    /// What such nodes would all have, every wave must have too: the same rows each time.
    pub fn adds_up_by_waves(&self, step: &Step) -> bool {
        let Some(waves) = &step.waves else { return false };
        let (mut plan, mut origins) = (step.plan.clone(), step.origins.iter());
        if matches!(&plan.operator, Operator::Exchange(it) if matches!(it.exceptions.hop, Hop::First { .. })) {
            (plan, _) = (plan.inputs.remove(0), origins.next());
        }
        let (mut is_right, mut divided) = (true, Vec::new());
        let mut unvisited = vec![&mut plan];
        while let Some(plan) = unvisited.pop() {
            let is_repeated = origins.next().is_none_or(|origin| origin.is_repeated);
            match &plan.operator {
                Operator::Exchange(exchange) => {
                    is_right &= exchange.route == Route::Broadcast;
                    plan.inputs[0].walk(&mut |it| {
                        is_right &= is_stable(&it.operator) && origins.next().is_some_and(|origin| origin.is_repeated)
                    });
                    (plan.operator, plan.inputs) = (Operator::Values(Vec::new()), Vec::new());
                }
                Operator::Scan(scan) => {
                    is_right &= is_repeated != self.is_divided(&scan.source);
                    divided.extend((!is_repeated).then(|| scan.source.clone()));
                }
                Operator::Stamp(_) | Operator::Ranges(_) | Operator::Held { .. } | Operator::Input => is_right = false,
                _ => {}
            }
            unvisited.extend(plan.inputs.iter_mut().rev());
        }
        let is_files = |source: &Source| matches!(source, Source::Files(_));
        let by_shard = Arc::new(self.assignment.with_a_node_for_each_shard());
        is_right
            && divided.contains(&waves.source)
            && (divided.len() == 1 || !divided.iter().any(is_files))
            && self.on(by_shard).check_end(&step.end, plan, &Nodes::Owners).is_ok()
    }

    fn on(&self, assignment: Arc<Assignment>) -> Self {
        Self { assignment, goal: self.goal.clone(), tables: self.tables.clone(), held: HashMap::new(), ..*self }
    }

    fn check_end(&mut self, end: &End, plan: Plan, nodes: &Nodes) -> Result<()> {
        let stage = |sink| Stage { jobs: vec![Job { plan: plan.clone(), nodes: nodes.clone(), sink }] };
        match end {
            End::Keep(kept, _) => {
                self.fragment(&plan, nodes.resolve(&self.assignment), kept.top)?;
                crate::validate_ranges::check(&stage(Sink::Analyze))
            }
            End::Sink(sink) => self.check(&stage(sink.clone())),
            End::Adopt(_) | End::Measure(_) => Err(invalid("this step has no waves".into())),
        }
    }

    pub(super) fn kept(&self, scan: &Scan, kept: &Kept, wanted: Option<u64>) -> Option<Rows> {
        let is_enough = kept.top.is_none_or(|top| wanted.is_some_and(|wanted| wanted <= top));
        let readers = |at: usize| scan.columns.iter().filter(move |it| it.0 == at).map(|it| it.1);
        let mut rows = Rows::on(self.assignment.owners().iter().copied(), &[]);
        match &kept.place {
            Place::Anywhere => {}
            Place::ByKey(parts) | Place::ByKeyUnlessHot(parts, _) => {
                let named = |&(at, nulls): &(usize, bool)| readers(at).map(move |column| (column, nulls));
                rows.key = parts.iter().map(|part| part.iter().flat_map(named).collect()).collect();
            }
            Place::ByStamp(at) => rows.stamp = readers(*at).next(),
        }
        if let Place::ByKeyUnlessHot(_, hot) = &kept.place {
            rows.hot = hot.clone();
        }
        (is_enough && scan.splits.is_none() && scan.filter == model::Expr::TRUE).then_some(rows)
    }

    /// The columns of a held result, the shards that its rows are in unless every holder has them all, and its holders.
    pub fn held_as(&self, id: HeldId) -> Result<(Vec<Column>, Option<Place>, Vec<NodeId>)> {
        let (columns, rows, holders) = self.held.get(&id).ok_or_else(|| invalid(format!("{id} was never held")))?;
        // The others hash as the first wherever that decides, which it does not if it is NULL and its NULLs stay.
        let part = |part: &Part| {
            let mut part = Vec::from_iter(part.iter().filter_map(|it| Some((position(columns, it.0)?, it.1))));
            part.sort_by_key(|it| !it.1);
            part.truncate(if part.first()?.1 { usize::MAX } else { 1 });
            Some(part)
        };
        let key = rows.key.iter().map(part).collect::<Option<Vec<_>>>().filter(|key| !key.is_empty());
        let place = rows.homes.is_some().then(|| key.map_or(Place::Anywhere, Place::ByKey));
        Ok((columns.clone(), place, holders.clone()))
    }

    /// Whether each of its rows is read by one node only.
    pub fn is_divided(&self, source: &Source) -> bool {
        match source {
            Source::Table(table) | Source::Changes(table, _) => {
                self.tables.get(table).is_some_and(|it| matches!(it.distribution, Distribution::Hashed(_)))
            }
            Source::Files(_) | Source::Kept(_) => true,
            Source::Whole(_) => false,
        }
    }

    pub fn writes_by_shard(&self) -> bool {
        matches!(&self.goal, Goal::Write(table) if matches!(table.distribution, Distribution::Hashed(_)))
    }
}

/// What has become of the hot keys among the rows that it delivers.
pub fn hot_keys_of(operator: &Operator) -> Option<&Hot> {
    match operator {
        Operator::Exchange(exchange) => Some(&exchange.exceptions.hot).filter(|hot| **hot != Hot::None),
        Operator::Scan(Scan { source: Source::Kept(kept), .. }) if let Place::ByKeyUnlessHot(_, hot) = &kept.place => {
            Some(hot)
        }
        _ => None,
    }
}

/// Whether it is an outer join that preserves the side whose hot rows are copied. That takes a row's own node to decide.
pub fn pads_copies(operator: &Operator, left: Option<&Hot>) -> bool {
    let Operator::Join(join) = operator else { return false };
    left.is_some_and(|left| {
        join.kind == JoinKind::Full || join.kind == JoinKind::Left && matches!(left, Hot::Copied(_))
    })
}

fn position(columns: &[Column], column: Column) -> Option<usize> {
    columns.iter().position(|&it| it == column)
}

/// Whether it delivers the same rows each time that it gets the same, in whatever order and on whichever nodes.
pub fn is_stable(operator: &Operator) -> bool {
    match operator {
        Operator::Scan(Scan { filter: condition, .. }) | Operator::Filter(condition) => !is_volatile(condition),
        Operator::Map(exprs) => !exprs.iter().any(|(_, expr)| is_volatile(expr)),
        Operator::Values(_) | Operator::Series(_) => true,
        _ => false,
    }
}
