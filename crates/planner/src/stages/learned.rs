//! What held results tell of the rows of another relation that can matter: its keys must be among theirs.
//!
//! A few literal keys become a condition, which prunes shards and pages. Any number can go below a subquery's
//! aggregation or window as a semi join, so that only the groups or partitions that will be joined are moved.

use std::sync::Arc;

use itertools::Itertools;
use model::{
    Column, Expr, Function, Type, Value,
    logical::JoinKind,
    plan::{JoinKey, Operator},
};

use crate::{
    Technique,
    costing::{
        cost::STAGE_BYTES,
        estimate::{Estimate, Matching},
    },
    prepare::{
        conditions::{equality, is_movable, is_worth_substituting, reads_only, substitute},
        graph::{Graph, Set},
        tree::LogicalNode,
    },
    search::{
        Search,
        candidate::{Candidate, Choices, Origin, Step},
        joins::Group,
    },
    stages::held::Held,
    technique::shrink::{SHUFFLE_STAGES, WORTH_SHARE},
};

/// Each try plans a subquery again, with all that are nested in it, so one search makes only this many.
const MAX_PASSES: usize = 16;

/// Any of it may be applied to a node's rows, where that is cheap, but none need be.
#[derive(Clone, Default)]
pub struct Learned {
    pub conditions: Vec<Expr>,
    /// Held results, each with the keys by which a row must match it. The held result is their right side.
    pub keys: Vec<(Arc<Candidate>, Vec<JoinKey>)>,
}

impl Learned {
    pub fn new(graph: &Graph, relation: usize, held: &[(Set, &Held)]) -> Self {
        let mut learned = Self::default();
        for &(set, Held { candidate, .. }) in held {
            let keys = keys(graph, relation, set, candidate);
            learned.conditions.extend(keys.iter().filter_map(|key| among(key, candidate)));
            if !keys.is_empty() {
                learned.keys.push((candidate.clone(), keys));
            }
        }
        learned
    }

    /// The same, said of the input from which `exprs` compute columns.
    pub fn below(&self, exprs: &[(Column, Expr)]) -> Self {
        let small = self.conditions.iter().filter(|it| is_worth_substituting(it, exprs));
        let conditions = small.map(|it| substitute(it, exprs)).filter(is_movable).collect();
        let renamed = |key: &JoinKey| match substitute(&key.left.into(), exprs) {
            Expr::Column(left) => Some(JoinKey { left, ..*key }),
            _ => None,
        };
        Self { conditions, keys: self.with_keys(renamed) }
    }

    /// The conditions on the result of `graph` that may drop rows of one of its relations.
    ///
    /// Not of a side that is padded: its dropped row would come back as NULLs, for which `coalesce(k, 0) = 0` holds.
    pub fn of_relation(&self, graph: &Graph, relation: usize) -> Vec<Expr> {
        let is_full = graph.relations.iter().flat_map(|it| &it.attachment).any(|it| it.kind == JoinKind::Full);
        let own = &graph.relations[relation];
        if self.conditions.is_empty() || is_full || own.attachment.is_some() {
            return vec![];
        }
        let mut equal = Vec::new();
        for class in &graph.classes {
            let Some(&(_, ours)) = class.iter().find(|member| member.0 == 1 << relation) else { continue };
            let is_same =
                |it: &Column| it.ty == ours.ty && !it.ty.has_equal_spellings() && !own.node.columns.contains(it);
            equal.extend(class.iter().map(|member| member.1).filter(is_same).map(|theirs| (theirs, ours.into())));
        }
        let conditions = self.conditions.iter().map(|it| substitute(it, &equal));
        conditions.filter(|it| reads_only(it, &own.node.columns)).collect()
    }

    /// What drops whole groups of an aggregation by `columns`.
    pub fn of_groups(&self, columns: &[Column]) -> Self {
        // With no keys there is a row even when nothing is left, and its values would be wrong.
        if columns.is_empty() {
            return Self::default();
        }
        let conditions = self.conditions.iter().filter(|it| crate::prepare::normalize::drops_whole_groups(it, columns));
        let keys = self.with_keys(|key| columns.contains(&key.left).then_some(*key));
        Self { conditions: conditions.cloned().collect(), keys }
    }

    fn with_keys(&self, kept: impl Fn(&JoinKey) -> Option<JoinKey>) -> Vec<(Arc<Candidate>, Vec<JoinKey>)> {
        let all = self.keys.iter().map(|(held, keys)| (held.clone(), keys.iter().filter_map(&kept).collect_vec()));
        all.filter(|(_, keys)| !keys.is_empty()).collect()
    }
}

impl Search<'_> {
    /// The two sides of a join again, if `source` were held first and its keys passed into the subquery, of whose groups
    /// it wants this share.
    pub fn passing_keys(&self, graph: &Graph, subquery: &Group, source: &Group, share: f64) -> Option<(Group, Group)> {
        let (at, origin) =
            (subquery.set.trailing_zeros() as usize, Origin::Relations { graph: graph.id, set: source.set });
        let (node, whole, plan) = (&graph.relations[at].node, subquery.choices.best(), source.choices.cheapest(false)?);
        let stage = STAGE_BYTES * self.owners.len() as f64;
        let is_worth =
            subquery.set.is_power_of_two() && node.takes_keys() && whole.cost * (1.0 - share) > SHUFFLE_STAGES * stage;
        let is_new = || self.knowledge.held(origin).is_none() && !self.knowledge.has_given_up(origin);
        let is_allowed =
            self.context.settings.is_free() && self.uses(Technique::PassedKeys) && self.passes.get() < MAX_PASSES;
        if !(is_worth && share < WORTH_SHARE && is_allowed && is_new()) || plan.partitioning.is_replicated() {
            return None;
        }
        // A subquery that has been computed already has no input left to reduce.
        let keys =
            Some(keys(graph, at, source.set, plan)).filter(|keys| !keys.is_empty() && !whole.inputs.is_empty())?;
        self.passes.set(self.passes.get() + 1);
        // The source is paid for where it is joined.
        let held = self.checkpoint(plan, origin, source.rows, false, stage - plan.cost);
        let learned = Learned { conditions: vec![], keys: vec![(held, keys)] };
        let choices = self.plan_reduced(node, &learned, &whole.estimate);
        Some((Group { choices, ..*subquery }, Group { choices: [plan.clone()].into_iter().collect(), ..*source }))
    }

    /// The plans keep the columns' estimates from the `whole` relation, or the joins above would count its reduction twice.
    pub fn plan_reduced(&self, node: &LogicalNode, learned: &Learned, whole: &Estimate) -> Choices {
        let like_whole = |it: &Arc<Candidate>| {
            let estimate = Estimate { columns: whole.columns.clone(), ..it.estimate };
            Arc::new(Candidate { estimate, ..Candidate::clone(it) })
        };
        self.plan(node, learned).iter().map(like_whole).collect()
    }

    /// The forms of an aggregation's input: as it is, and without the groups that some held result has no use for.
    pub fn with_passed_keys(&self, input: &Arc<Candidate>, learned: &Learned) -> Vec<Arc<Candidate>> {
        let reduced = |(held, keys): &(Arc<Candidate>, Vec<JoinKey>)| {
            let share = Matching::new(&input.estimate, &held.estimate, keys, 1.0, &self.knowledge.common).left;
            (share < WORTH_SHARE && input.nodes() > 1.0).then_some(())?;
            let held = Arc::new(Candidate { summarized: None, ..Candidate::clone(held) });
            let survivors = |left: f64| {
                let mut result = input.estimate.filtered(left);
                for it in Arc::make_mut(&mut result.columns) {
                    if let Some(key) = keys.iter().find(|key| key.left == it.column) {
                        let by_chance = input.estimate.of(it.column).distinct * (left - share);
                        it.distinct = it.distinct.min(held.estimate.of(key.right).distinct + by_chance);
                    }
                }
                result
            };
            Some(
                self.reductions(input, &held, keys, share, survivors)
                    .map(|it| it.using(Technique::PassedKeys))
                    .collect_vec(),
            )
        };
        [input.clone()].into_iter().chain(learned.keys.iter().filter_map(reduced).flatten()).collect()
    }
}

/// The keys by which a row of `relation` must match the `held` result of `set`.
fn keys(graph: &Graph, relation: usize, set: Set, held: &Candidate) -> Vec<JoinKey> {
    let own = &graph.relations[relation];
    let (is_own, is_held) = (|it: &Column| own.node.columns.contains(it), |it: &Column| held.estimate.has(*it));
    let mut keys = vec![];
    for class in &graph.classes {
        let columns = || class.iter().map(|member| member.1);
        let pair = columns().find(is_own).zip(columns().find(is_held));
        keys.extend(pair.map(|(left, right)| JoinKey { left, right, nulls_match: false }));
    }
    // The left rows tell which rows of an attached relation matter. Only a semi join works the other way too.
    let down = own.attachment.as_ref().filter(|it| it.kind != JoinKind::Full && graph.attachment(set).is_none());
    let up = graph.attachment(set).filter(|it| it.kind == JoinKind::Semi && own.attachment.is_none());
    for condition in down.or(up).iter().flat_map(|attachment| &attachment.on) {
        if let Some((&Expr::Column(a), &Expr::Column(b), nulls_match)) = equality(condition) {
            // A column that inner joins have made equal to it does as well.
            let equals = |it| graph.classes.iter().find(|class| class.iter().any(|member| member.1 == it));
            let stand_in = |it| equals(it).into_iter().flatten().map(|member| member.1).chain([it]).find(is_held);
            let key = |(left, right)| Some(JoinKey { left, right: stand_in(right)?, nulls_match });
            keys.extend([(a, b), (b, a)].into_iter().filter(|it| is_own(&it.0)).find_map(key));
        }
    }
    keys
}

/// The key as a list, if the held result is literal rows.
fn among(key: &JoinKey, held: &Candidate) -> Option<Expr> {
    let Step::Source(operator, _) = &held.step else { return None };
    let Operator::Values(rows) = &**operator else { return None };
    let at = held.estimate.columns.iter().position(|it| it.column == key.right)?;
    if key.nulls_match && rows.iter().any(|row| row[at] == Value::Null) {
        return None;
    }
    let values = rows.iter().map(|row| &row[at]).filter(|value| **value != Value::Null).sorted().dedup();
    let args =
        [key.left.into()].into_iter().chain(values.map(|it| Expr::Literal(it.clone(), key.left.ty))).collect_vec();
    Some(if args.len() == 1 { Expr::FALSE } else { Expr::call(Function::In, args, Type::Boolean) })
}
