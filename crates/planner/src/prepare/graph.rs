//! A run of joins as a set of relations and the conditions among them, free of the order that the query wrote.
//!
//! Inner joins dissolve. The right side of a left, semi, anti or mark join stays whole, as an *attached* relation,
//! which may join any set that holds the relations that its condition reads. That is the one conflict rule, and it
//! is sound because `(a ⟕ r) ⋈ b = (a ⋈ b) ⟕ r` when neither condition reads the other's new side, and a condition
//! that does read `r` waits until `r` is attached. A full join commutes with nothing, and is a graph of its own.

use std::sync::Arc;

use itertools::Itertools;
use model::{
    Aggregate, AggregateCall, Column, Comparison, Expr,
    logical::{JoinKind, Logical},
    plan::{JoinKey, Nearest},
};

use crate::prepare::{
    conditions::{becomes_null, equality, is_movable, join_key, reads_only, substitute},
    nearest::Firsts,
    tree::{Grouping, LogicalNode, Lowering},
};

/// Relations of one graph, one bit for each.
pub type Set = u64;

/// Leaves a set room for the relations that are still to come when it is reached. Deeper joins form another graph.
const MAX_JOINS: usize = 60;

pub struct Graph {
    pub id: usize,
    pub relations: Vec<Relation>,
    /// The left and right side of each join as the query wrote it, inner ones first.
    pub written: Vec<(Set, Set)>,
    /// Columns of unattached relations that inner joins make equal, each with its relation.
    pub classes: Vec<Vec<(Set, Column)>>,
    /// Every other condition, with the relations that it reads.
    predicates: Vec<(Set, Expr)>,
    output: Vec<Column>,
    /// Every column that is read, with the relations that must all be joined before it can be dropped.
    uses: Vec<(Column, Set)>,
    /// The aggregation above, if a part of it may be done below the joins.
    pub summary: Option<Summary>,
    /// Only for a graph of one join.
    pub nearest: Option<Nearest>,
}

pub struct Relation {
    pub node: LogicalNode,
    pub attachment: Option<Attachment>,
    /// The columns that come into being with it: its own, and a mark.
    columns: Vec<Column>,
}

pub struct Attachment {
    pub kind: JoinKind,
    pub on: Vec<Expr>,
    pub needs: Set,
}

/// A set that holds all arguments of the aggregates may be grouped by its other columns before it is joined further:
/// the joins then repeat or drop a partial result exactly as they would each of the rows in it.
pub struct Summary {
    pub grouping: Arc<Grouping>,
    pub arguments: Set,
    /// A row that a left join has padded counts for nothing, just like a padded partial result. This is not so for
    /// `count(*)` or `sum(coalesce(x, 1))`.
    pub ignores_padding: bool,
    key_sources: Vec<Column>,
}

/// How two sets are joined.
pub struct Edge {
    pub kind: JoinKind,
    pub keys: Vec<JoinKey>,
    pub residual: Vec<Expr>,
    /// Conditions on the result of an outer join.
    pub after: Vec<Expr>,
}

pub fn members(set: Set) -> impl Iterator<Item = usize> {
    let rest = std::iter::successors(Some(set), |set| Some(set & set.wrapping_sub(1)));
    rest.take_while(|&set| set != 0).map(|set| set.trailing_zeros() as usize)
}

pub fn includes(set: Set, part: Set) -> bool {
    part & !set == 0
}

impl Graph {
    /// Whether it is a join that can be reordered with those around it.
    pub fn can_hold(logical: &Logical) -> bool {
        match logical {
            Logical::Join { kind: JoinKind::Full, .. } => false,
            Logical::Join { .. } if Firsts::of_anti_join(logical).is_some() => false,
            Logical::Join { left, right, on, .. } => {
                let (lefts, rights) = (left.columns(), right.columns());
                on.clone().conjuncts().iter().all(|it| is_movable(it) || join_key(it, &lefts, &rights).is_some())
            }
            _ => false,
        }
    }

    pub fn all(&self) -> Set {
        (1 << self.relations.len()) - 1
    }

    pub fn relations_of(&self, columns: &[Column]) -> Set {
        let has_any = |relation: &Relation| columns.iter().any(|column| relation.columns.contains(column));
        self.relations.iter().positions(has_any).fold(0, |set, at| set | 1 << at)
    }

    /// The attachment of a set that is one attached relation and nothing else.
    pub fn attachment(&self, set: Set) -> Option<&Attachment> {
        self.relations[set.trailing_zeros() as usize].attachment.as_ref().filter(|_| set.is_power_of_two())
    }

    /// The two sets as left and right side, if they may be joined.
    pub fn orient(&self, a: Set, b: Set) -> Option<(Set, Set)> {
        match (self.attachment(a), self.attachment(b)) {
            (None, None) => Some((a, b)),
            (None, Some(attachment)) if includes(a, attachment.needs) => Some((a, b)),
            (Some(attachment), None) if includes(b, attachment.needs) => Some((b, a)),
            _ => None,
        }
    }

    pub fn edge(&self, left: Set, right: Set) -> Edge {
        let done = |side: Set, reads: Set| includes(side, reads) && !side.is_power_of_two();
        let due =
            |&&(reads, _): &&(Set, Expr)| includes(left | right, reads) && !done(left, reads) && !done(right, reads);
        let due = self.predicates.iter().filter(due).map(|(_, condition)| condition.clone()).collect_vec();
        let (kind, mut residual, after) = match self.attachment(right) {
            Some(attachment) => (attachment.kind, attachment.on.clone(), due),
            None => (JoinKind::Inner, due, vec![]),
        };
        let key = |class: &Vec<(Set, Column)>| {
            Some(JoinKey { left: first_in(class, left)?, right: first_in(class, right)?, nulls_match: false })
        };
        let mut keys = self.classes.iter().filter_map(key).collect_vec();
        residual.retain(|condition| {
            let Some((&Expr::Column(a), &Expr::Column(b), nulls_match)) = equality(condition) else { return true };
            let spans = |&(a, b): &(Column, Column)| {
                self.relations_of(&[a]) & left != 0 && self.relations_of(&[b]) & right != 0
            };
            let pair = [(a, b), (b, a)].into_iter().find(spans);
            keys.extend(pair.map(|(left, right)| JoinKey { left, right, nulls_match }));
            pair.is_none()
        });
        Edge { kind, keys, residual, after }
    }

    /// Whether the join of `set` must deliver this column, if it has it.
    pub fn keeps(&self, set: Set, summarized: bool, column: Column) -> bool {
        let is_output = match &self.summary {
            Some(summary) if summarized => {
                summary.key_sources.contains(&column) || summary.grouping.calls.iter().any(|call| call.output == column)
            }
            _ => self.output.contains(&column),
        };
        // One member stands for its class, since all within the set are equal.
        let joins_on =
            |class: &Vec<(Set, Column)>| first_in(class, set) == Some(column) && first_in(class, !set).is_some();
        let is_due = |reads: Set| !includes(set, reads) || set.is_power_of_two();
        is_output
            || self.classes.iter().any(joins_on)
            || self.uses.iter().any(|&(used, reads)| used == column && is_due(reads))
    }

    /// The outputs of the minimums and maximums that read other relations than the sums do. In `sum(o.amount), max(c.name)`,
    /// the orders can be summed up before they meet their customers only if the name is left for later.
    pub fn extremes_of_others(&self, grouping: &Grouping) -> Vec<Column> {
        let reads = |call: &AggregateCall| self.relations_of(&grouping.sources(&call.args));
        let (extremes, sums): (Vec<_>, Vec<_>) = grouping
            .calls
            .iter()
            .partition(|call| matches!(call.function, Aggregate::Min | Aggregate::Max) && call.order.is_empty());
        if extremes.is_empty() {
            return vec![];
        }
        let summed = sums.into_iter().fold(0, |set, call| set | reads(call));
        extremes.into_iter().filter(|it| summed != 0 && !includes(summed, reads(it))).map(|it| it.output).collect()
    }

    /// Lets sets of this graph be summarized for `grouping`, where that cannot change the answer.
    pub fn offer(&mut self, grouping: &Arc<Grouping>) {
        let arguments = grouping.arguments();
        // A full join would pad a partial count with NULL, and a volatile condition decides for each row anew.
        let fixed = |it: &Attachment| it.kind == JoinKind::Full || !it.on.iter().all(is_movable);
        if grouping.merges().is_some()
            && self.nearest.is_none()
            && grouping.exprs_for(&arguments).iter().all(|(_, expr)| is_movable(expr))
            && !self.relations.iter().filter_map(|relation| relation.attachment.as_ref()).any(fixed)
        {
            let sources = grouping.sources(&arguments);
            let is_padded = |&it: &Column| becomes_null(&substitute(&it.into(), &grouping.exprs), &sources);
            let ignores_padding = grouping.calls.iter().all(|call| call.args.first().is_some_and(is_padded));
            let arguments = self.relations_of(&sources);
            let key_sources = grouping.sources(&grouping.keys);
            self.summary = Some(Summary { grouping: grouping.clone(), arguments, ignores_padding, key_sources });
        }
    }

    /// For each relation, those that it may be joined with next. Parts that no condition connects are made neighbours
    /// too, so a cross product is tried only where the query has one.
    pub fn neighbours(&self) -> Vec<Set> {
        let free = self.relations.iter().positions(|it| it.attachment.is_none()).fold(0, |set, at| set | 1 << at);
        let mut neighbours = vec![0; self.relations.len()];
        let link = |neighbours: &mut [Set], a: Set, b: Set| {
            members(a).for_each(|at| neighbours[at] |= b & !(1 << at));
            members(b).for_each(|at| neighbours[at] |= a & !(1 << at));
        };
        let classes = self.classes.iter().map(|class| class.iter().fold(0, |set, member| set | member.0));
        for set in classes.chain(self.predicates.iter().map(|predicate| predicate.0 & free)) {
            link(&mut neighbours, set, set);
        }
        let mut parts: Vec<Set> = vec![];
        for at in members(free) {
            let touching = parts.extract_if(.., |part| *part & neighbours[at] != 0).fold(1 << at, |a, b| a | b);
            parts.push(touching);
        }
        parts.iter().tuple_combinations().for_each(|(&a, &b)| link(&mut neighbours, a, b));
        for (at, relation) in self.relations.iter().enumerate() {
            if let Some(Attachment { needs, .. }) = relation.attachment {
                link(&mut neighbours, 1 << at, if needs == 0 { free } else { needs });
            }
        }
        neighbours
    }

    fn add_condition(&mut self, condition: Expr) {
        if let Some((&Expr::Column(a), &Expr::Column(b), false)) = equality(&condition) {
            let pair = [a, b].map(|column| (self.relations_of(&[column]), column));
            if pair[0].0 != pair[1].0 && pair.iter().all(|&(set, _)| self.attachment(set).is_none()) {
                let met = self.classes.extract_if(.., |class| pair.iter().any(|member| class.contains(member)));
                let class = met.flatten().chain(pair).unique().sorted_by_key(|member| member.0).collect();
                self.classes.push(class);
                return;
            }
        }
        self.predicates.push((self.relations_of(&condition.columns()), condition));
    }
}

fn first_in(class: &[(Set, Column)], set: Set) -> Option<Column> {
    class.iter().find(|member| member.0 & set != 0).map(|member| member.1)
}

type Lower<'a, L> = &'a mut dyn FnMut(&mut L, Logical, &[Column]) -> LogicalNode;

/// A graph in the making.
#[derive(Default)]
struct Parts {
    /// What the attachments need is not worked out yet.
    relations: Vec<(Logical, Option<Attachment>)>,
    conditions: Vec<Expr>,
    read: Vec<Column>,
    joins: usize,
    written: Vec<(Set, Set)>,
}

impl Parts {
    fn all(&self) -> Set {
        (1 << self.relations.len()) - 1
    }
}

impl Lowering<'_> {
    pub fn graph(&mut self, joins: Logical, output: &[Column]) -> Graph {
        if matches!(joins, Logical::Join { .. }) && !Graph::can_hold(&joins) {
            return self.pair(joins, output, None, &mut Self::lower);
        }
        let mut parts = Parts { read: output.to_vec(), ..Parts::default() };
        self.dissolve(joins, &mut parts);
        self.assemble(parts, output, &mut Self::lower)
    }

    /// The graph of one join that stays as it is written.
    pub fn pair(
        &mut self,
        join: Logical,
        output: &[Column],
        nearest: Option<Nearest>,
        lower_left: Lower<Self>,
    ) -> Graph {
        let mut parts = Parts { read: output.to_vec(), ..Parts::default() };
        let (kind, left, right, on) = self.name_keys(join, &mut parts);
        parts.relations = vec![(left, None), (right, Some(Attachment { kind, on, needs: 0 }))];
        Graph { nearest, ..self.assemble(parts, output, lower_left) }
    }

    fn assemble(&mut self, parts: Parts, output: &[Column], lower_first: Lower<Self>) -> Graph {
        self.numbered += 1;
        let mut graph = Graph {
            id: self.numbered,
            relations: vec![],
            written: parts.written,
            classes: vec![],
            predicates: vec![],
            output: output.to_vec(),
            uses: vec![],
            summary: None,
            nearest: None,
        };
        for (logical, attached) in parts.relations {
            let node = match graph.relations.is_empty() {
                true => lower_first(self, logical, &parts.read),
                false => self.lower(logical, &parts.read),
            };
            let mut columns = node.columns.clone();
            let attachment = attached.map(|Attachment { kind, on, .. }| {
                let reads = on.iter().flat_map(Expr::columns).collect_vec();
                let needs = graph.relations_of(&reads);
                graph.uses.extend(reads.iter().map(|&column| (column, needs | 1 << graph.relations.len())));
                columns.extend(if let JoinKind::Mark(mark) = kind { Some(mark) } else { None });
                Attachment { kind, on, needs }
            });
            graph.relations.push(Relation { node, attachment, columns });
        }
        parts.conditions.into_iter().for_each(|condition| graph.add_condition(condition));
        // Joins compare one member from each side, so two members in one relation need a condition of their own.
        for (a, b) in graph.classes.iter().flat_map(|class| class.iter().tuple_windows()).filter(|(a, b)| a.0 == b.0) {
            graph.predicates.push((a.0, Expr::from(a.1).compare(Comparison::Equal, b.1.into())));
        }
        for (reads, condition) in &graph.predicates {
            graph.uses.extend(condition.columns().into_iter().map(|column| (column, *reads)));
        }
        graph
    }

    fn dissolve(&mut self, logical: Logical, parts: &mut Parts) {
        let has_room = parts.joins < MAX_JOINS;
        match logical {
            Logical::Filter { input, condition } if has_room && Graph::can_hold(&input) && is_movable(&condition) => {
                parts.read.extend(condition.columns());
                parts.conditions.extend(condition.conjuncts());
                self.dissolve(*input, parts);
            }
            Logical::Map { input, exprs } if !exprs.iter().any(|(column, _)| parts.read.contains(column)) => {
                self.dissolve(*input, parts);
            }
            Logical::Join { .. } if has_room && Graph::can_hold(&logical) => {
                parts.joins += 1;
                let (kind, left, right, on) = self.name_keys(logical, parts);
                let before = parts.all();
                self.dissolve(left, parts);
                let with_left = parts.all();
                if kind == JoinKind::Inner {
                    parts.conditions.extend(on);
                    self.dissolve(right, parts);
                } else {
                    parts.relations.push((right, Some(Attachment { kind, on, needs: 0 })));
                }
                parts.written.push((with_left & !before, parts.all() & !with_left));
            }
            other => parts.relations.push((other, None)),
        }
    }

    /// Takes a join apart, with every key made a column.
    fn name_keys(&mut self, join: Logical, parts: &mut Parts) -> (JoinKind, Logical, Logical, Vec<Expr>) {
        let Logical::Join { kind, mut left, mut right, on } = join else { unreachable!("the caller has matched it") };
        let (lefts, rights) = (left.columns(), right.columns());
        let mut on = on.conjuncts();
        for condition in &mut on {
            if let Some((a, b, nulls_match)) = join_key(condition, &lefts, &rights) {
                let comparison = if nulls_match { Comparison::NotDistinct } else { Comparison::Equal };
                *condition = self.name(&mut left, a).compare(comparison, self.name(&mut right, b));
            }
            parts.read.extend(condition.columns());
        }
        (kind, *left, *right, on)
    }

    /// Computes `expr` in a column, below the joins of `side` if it can, so that they stay free to move.
    fn name(&mut self, side: &mut Logical, expr: &Expr) -> Expr {
        let has = |input: &Logical| is_movable(expr) && reads_only(expr, &input.columns());
        match side {
            _ if matches!(expr, Expr::Column(_)) => expr.clone(),
            Logical::Join { kind, left, .. } if *kind != JoinKind::Full && has(left) => self.name(left, expr),
            Logical::Join { kind: JoinKind::Inner, right, .. } if has(right) => self.name(right, expr),
            Logical::Filter { input, .. } if has(input) && Graph::can_hold(input) => self.name(input, expr),
            _ => {
                let column = self.names.column(expression::display(expr, self.names), expr.ty());
                let key = (column, expr.clone());
                // With an operator for each key, the plan's size would be quadratic in their number.
                *side = match std::mem::replace(side, Logical::Input { columns: vec![] }) {
                    Logical::Map { input, mut exprs } if reads_only(expr, &input.columns()) => {
                        exprs.push(key);
                        Logical::Map { input, exprs }
                    }
                    input => Logical::Map { input: Box::new(input), exprs: vec![key] },
                };
                column.into()
            }
        }
    }
}
