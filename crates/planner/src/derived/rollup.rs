//! A rollup in the place of some of a block's tables, after Goldstein and Larson's matching of views.
//!
//! The query must have all of the rollup's joins and conditions, and whatever else it asks of those tables must follow from
//! the keys. Each group then stands for as many rows as it counts: the remaining joins and conditions drop or repeat it exactly
//! as they would each of those rows. So no key needs to be unique, or to have a match.

use std::sync::Arc;

use itertools::Itertools;
use model::{
    Aggregate, Column, Expr, Function, Table, Type,
    derived::{Definition, Measure, Relation},
    logical::Names,
};

use super::{
    algebra::{Algebra, Binding},
    block::{Block, Equalities, Leaf, all_equal, unpadded},
};
use crate::prepare::conditions::{equality, restriction, substitute};

/// Of the ways to pair a self join's relations with those of a query.
const MOST_PAIRINGS: usize = 256;

/// What is left of a block beside a rollup. Its expressions read `columns` and the other leaves.
#[derive(Clone)]
pub struct Match {
    /// The leaf that each of the definition's sides is.
    pub leaves: Vec<usize>,
    /// For the definition's keys and measures.
    pub columns: Vec<Column>,
    /// The other leaves, each with the conditions of its attachment.
    pub others: Vec<(usize, Vec<Expr>)>,
    pub conditions: Vec<Expr>,
    pub keys: Vec<Expr>,
    pub partials: Vec<Partial>,
}

/// How an aggregate gets its result for the rows of one of the rollup's groups.
#[derive(Clone)]
pub enum Partial {
    /// From this measure. A sum is NULL unless the measure `counted_by` is above zero.
    Stored { measure: usize, counted_by: usize },
    /// Its argument is this in all of them.
    Constant(Expr),
    /// Its argument is a CASE whose conditions are the same in all of them.
    Case(Vec<(Expr, Partial)>, Box<Partial>),
}

impl Match {
    pub fn find(block: &Block, definition: &Definition, names: &mut Names) -> Option<Self> {
        let candidates = |side| {
            let side: &[Relation] = &definition.relations[side];
            let fits = |leaf: &Leaf| leaf.kind() == side[0].kind() && leaf.tables().eq(side.iter().map(|it| it.table));
            Some(block.leaves.iter().positions(fits).collect_vec()).filter(|all| !all.is_empty())
        };
        let candidates = definition.sides().into_iter().map(candidates).collect::<Option<Vec<_>>>()?;
        let columns = Algebra { definition, bases: &bases(block), names }.columns();
        let pairings = candidates.into_iter().multi_cartesian_product().take(MOST_PAIRINGS);
        pairings.filter(|it| it.iter().all_unique()).find_map(|it| Self::of(block, definition, it, &columns))
    }

    fn of(block: &Block, definition: &Definition, leaves: Vec<usize>, columns: &[Column]) -> Option<Self> {
        let (binding, equalities) = (bind(block, definition, &leaves)?, &block.equalities);
        let spelled = |expr: &Expr| equalities.spelling(&substitute(expr, &binding));
        let applied = definition.conditions.iter().map(|it| substitute(it, &binding)).collect_vec();
        let asked = block.conditions.iter().map(|it| equalities.spelling(it)).collect_vec();
        applied.iter().all(|it| equalities.imply(it) || asked.contains(&equalities.spelling(it))).then_some(())?;
        for (side, &at) in definition.sides().into_iter().zip(&leaves) {
            let ours = definition.relations[side.start].on().iter().map(spelled).collect_vec();
            let theirs = own_conditions(block, at).iter().map(|it| equalities.spelling(it)).collect_vec();
            (ours.iter().all(|it| theirs.contains(it)) && theirs.iter().all(|it| ours.contains(it))).then_some(())?;
        }
        let translator = Translator {
            block,
            replaced: block.columns_of(&leaves),
            keys: definition.keys.iter().map(spelled).zip(columns.iter().copied()).collect(),
            measures: definition
                .measures
                .iter()
                .map(|it| Measure { argument: it.argument.as_ref().map(spelled), ..*it })
                .collect(),
        };

        // Columns that the query makes equal and the rollup does not must each have a key of their own.
        let (own, mut conditions) = (Equalities::new(&applied, &unpadded(&block.leaves)), vec![]);
        for class in &equalities.classes {
            let apart = class.iter().unique_by(|&&it| own.spelling(&it.into())).collect_vec();
            let keyed = |&&member: &&Column| {
                let is_it = |key: &Expr| own.spelling(&substitute(key, &binding)) == own.spelling(&member.into());
                let is_replaced = translator.replaced.contains(&member);
                if is_replaced { definition.keys.iter().position(is_it).map(|at| columns[at]) } else { Some(member) }
            };
            if apart.len() > 1 {
                conditions.extend(all_equal(&apart.iter().map(keyed).collect::<Option<Vec<_>>>()?));
            }
        }
        let applied = applied.iter().map(|it| equalities.spelling(it)).collect_vec();
        for (condition, spelling) in block.conditions.iter().zip(&asked) {
            if !equalities.imply(condition) && !applied.contains(spelling) {
                conditions.push(translator.expr(condition)?);
            }
        }
        let other =
            |at: usize| Some((at, block.leaves[at].on().iter().map(|it| translator.expr(it)).collect::<Option<_>>()?));
        Some(Self {
            others: (0..block.leaves.len()).filter(|at| !leaves.contains(at)).map(other).collect::<Option<_>>()?,
            keys: block.keys.iter().map(|it| translator.expr(&it.1)).collect::<Option<_>>()?,
            partials: block.calls.iter().map(|it| translator.partial(&it.1)).collect::<Option<_>>()?,
            columns: columns.to_vec(),
            conditions,
            leaves,
        })
    }
}

/// What the definition's columns are in the block, if its scans have them all.
pub fn bind(block: &Block, definition: &Definition, leaves: &[usize]) -> Option<Binding> {
    let scans = leaves.iter().flat_map(|&at| &block.leaves[at].scans).collect_vec();
    let bound = |defined: Column| {
        let (relation, position) = Definition::place(defined);
        let (_, columns) = scans.get(relation)?;
        columns.iter().find(|it| it.0 == position && it.1.ty == defined.ty).map(|it| (defined, it.1.into()))
    };
    definition.exprs().flat_map(Expr::columns).unique().map(bound).collect()
}

/// The conditions of a leaf's attachment, without those that its keys have only inherited from the block's. Every left row that
/// counts meets those, and so does whatever it matches.
pub fn own_conditions(block: &Block, leaf: usize) -> Vec<Expr> {
    let (on, lefts) = (&block.leaves[leaf].conditions, unpadded(&block.leaves));
    let keys = on.iter().filter_map(equality).filter(|it| !it.2).flat_map(|(a, b, _)| [(a, b), (b, a)]);
    let keys = keys.filter(|(from, _)| from.hashes_as().is_some_and(|it| lefts.contains(&it)));
    let known = block.conditions.iter().filter_map(restriction).collect_vec();
    let inherited = keys.flat_map(|(from, to)| known.iter().filter_map(move |it| it.transfer(from, to))).collect_vec();
    on.iter().filter(|it| !inherited.contains(it)).cloned().collect()
}

pub fn bases(block: &Block) -> Vec<Arc<Table>> {
    block.leaves.iter().flat_map(|it| &it.scans).map(|it| it.0.clone()).collect()
}

/// Says a block's expressions in terms of a rollup. Its keys and measures are in the block's spelling.
struct Translator<'a> {
    block: &'a Block<'a>,
    replaced: Vec<Column>,
    keys: Vec<(Expr, Column)>,
    measures: Vec<Measure>,
}

impl Translator<'_> {
    fn expr(&self, expr: &Expr) -> Option<Expr> {
        let is_replaced = |expr: &Expr| expr.columns().iter().any(|it| self.replaced.contains(it));
        let translated = expr.replace(&mut |part| {
            if !is_replaced(part) {
                return Some(part.clone());
            }
            let spelling = self.block.equalities.spelling(part);
            self.keys.iter().find(|it| it.0 == spelling).map(|it| it.1.into())
        });
        (!is_replaced(&translated)).then_some(translated)
    }

    fn partial(&self, call: &Measure) -> Option<Partial> {
        let Some(argument) = &call.argument else { return Some(Partial::Stored { measure: 0, counted_by: 0 }) };
        let spelling = Some(self.block.equalities.spelling(argument));
        let stored = |function, ty| {
            self.measures.iter().position(|it| (it.function, it.ty) == (function, ty) && it.argument == spelling)
        };
        let count = self.block.is_never_null(argument).then_some(0).or_else(|| stored(Aggregate::Count, Type::BigInt));
        let found = match call.function {
            Aggregate::Count => count.zip(Some(0)),
            _ => stored(call.function, call.ty).zip(if call.is_subtractable() { count } else { Some(0) }),
        };
        if let Some((measure, counted_by)) = found {
            return Some(Partial::Stored { measure, counted_by });
        }
        if let Some(constant) = self.expr(argument).filter(|_| can_be_weighted(call)) {
            return Some(Partial::Constant(constant));
        }
        let Expr::Call { function: Function::Case, args, .. } = argument else { return None };
        let of = |result: &Expr| self.partial(&Measure { argument: Some(result.clone()), ..*call });
        let arms = args.iter().tuples().map(|(condition, result)| self.expr(condition).zip(of(result)));
        Some(Partial::Case(arms.collect::<Option<_>>()?, Box::new(of(args.last()?)?)))
    }
}

/// Whether its result for many equal values follows exactly from one of them and their number. A sum of floats does not.
pub fn can_be_weighted(call: &Measure) -> bool {
    call.is_subtractable() || call.function != Aggregate::Sum && !call.ty.has_equal_spellings()
}
