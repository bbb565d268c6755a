//! A join of two large sides on an OR of equalities, as one hash join for each arm.
//!
//! A single join can search all arms, but it has no key to shuffle or to spill by, so every node needs all of one side.
//! Each arm alone has a key. A pair belongs to the first arm that it passes, and a row has a match if it has one in any.
//!
//! The sides are computed once for each arm, so they must give the same rows each time. The arms are tested in another
//! order, so they must be unable to fail.

use expression::{can_fail, is_volatile};
use itertools::Itertools;
use model::{
    Expr, Function, Type, Value,
    logical::{JoinKind, Logical},
};

use crate::prepare::{
    conditions::{any, arms, join_key, substitute},
    late::gives_the_same_rows_twice,
    normalize::normalize,
    tree::Lowering,
};

/// Each arm reads both sides again.
const MOST_ARMS: usize = 8;

/// About what a narrow row takes in a table that is searched for several arms.
const SEARCHED_ROW_BYTES: f64 = 100.0;

impl Lowering<'_> {
    /// `node` is normalized. A join is split only if neither side is likely to fit into `memory_bytes`.
    pub fn split_alternatives(&mut self, node: &mut Logical, memory_bytes: f64) {
        node.inputs_mut().into_iter().for_each(|input| self.split_alternatives(input, memory_bytes));
        let Logical::Join { kind, left, right, on } = &*node else { return };
        let Some(arms) = exclusive_arms(on, left, right) else { return };
        let is_large =
            |side| gives_the_same_rows_twice(side) && self.most_scanned(side) * SEARCHED_ROW_BYTES > memory_bytes;
        if !is_large(left) || !is_large(right) {
            return;
        }
        let mut alone = |ours, theirs, matched: bool| {
            let (input, found) = self.marked(ours, theirs, &arms);
            Logical::Filter { input, condition: if matched { found } else { not(found) } }
        };
        *node = normalize(match *kind {
            JoinKind::Semi | JoinKind::Anti => alone(left, right, *kind == JoinKind::Semi),
            JoinKind::Mark(mark) => {
                let (input, found) = self.marked(left, right, &arms);
                Logical::Map { input, exprs: vec![(mark, found)] }
            }
            JoinKind::Inner | JoinKind::Left | JoinKind::Full => {
                let pairs = |on: &Expr| Logical::Join {
                    kind: JoinKind::Inner,
                    left: left.clone(),
                    right: right.clone(),
                    on: on.clone(),
                };
                let mut parts = arms.iter().map(pairs).collect_vec();
                for (ours, theirs, pads) in
                    [(left, right, *kind != JoinKind::Inner), (right, left, *kind == JoinKind::Full)]
                {
                    let exprs =
                        theirs.columns().into_iter().map(|it| (it, Expr::Literal(Value::Null, it.ty))).collect();
                    parts.extend(pads.then(|| Logical::Map { input: Box::new(alone(ours, theirs, false)), exprs }));
                }
                // The union hides the copies' columns, which have the ids of the original's.
                let columns = node.columns();
                Logical::Union { inputs: parts.into_iter().map(|part| (part, columns.clone())).collect(), columns }
            }
        });
    }

    /// `ours` with a mark for each arm, and whether any is set.
    fn marked(&mut self, ours: &Logical, theirs: &Logical, arms: &[Expr]) -> (Box<Logical>, Expr) {
        let (mut left, mut marks, own) = (Box::new(ours.clone()), Vec::new(), theirs.columns());
        for arm in arms {
            let columns = own.iter().map(|&it| self.names.column(self.names.of(it).to_owned(), it.ty)).collect_vec();
            let on = substitute(arm, &own.iter().zip(&columns).map(|(&own, &new)| (own, new.into())).collect_vec());
            let right = Box::new(Logical::Union { inputs: vec![(theirs.clone(), own.clone())], columns });
            let mark = self.names.column("matched", Type::Boolean);
            left = Box::new(Logical::Join { kind: JoinKind::Mark(mark), left, right, on });
            marks.push(mark.into());
        }
        (left, any(marks))
    }

    /// The rows that the largest scan below `node` is expected to deliver.
    pub fn most_scanned(&self, node: &Logical) -> f64 {
        match self.estimate_scan(node) {
            Some(estimate) => estimate.rows,
            None => node.inputs().into_iter().map(|input| self.most_scanned(input)).fold(0.0, f64::max),
        }
    }
}

/// If `on` has no key: conditions that each have one, and of which a pair passes exactly one if it passes `on`.
fn exclusive_arms(on: &Expr, left: &Logical, right: &Logical) -> Option<Vec<Expr>> {
    let mut rest = on.clone().conjuncts();
    let has_key = |all: &Vec<Expr>| all.iter().any(|it| join_key(it, &left.columns(), &right.columns()).is_some());
    let keyed = |condition| arms(condition).filter(|arms| arms.len() <= MOST_ARMS && arms.iter().all(has_key));
    let (at, arms) = rest.iter().enumerate().find_map(|(at, condition)| Some((at, keyed(condition)?)))?;
    (!has_key(&rest) && !can_fail(on) && !is_volatile(on)).then_some(())?;
    rest.remove(at);
    let exclusive = |arm: Vec<Expr>| {
        let condition = Expr::all([arm.clone(), rest.clone()].concat());
        rest.push(not(Expr::call(Function::Coalesce, [Expr::all(arm), Expr::FALSE], Type::Boolean)));
        condition
    };
    Some(arms.into_iter().map(exclusive).collect())
}

fn not(condition: Expr) -> Expr {
    Expr::call(Function::Not, [condition], Type::Boolean)
}
