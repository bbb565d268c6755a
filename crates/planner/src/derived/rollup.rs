//! A rollup in the place of some of a block's tables, after Goldstein and Larson's matching of views.
//!
//! The query must have all of the rollup's joins and conditions, and whatever else it asks of those tables must follow from
//! the keys. Each group then stands for as many rows as it counts: the remaining joins and conditions drop or repeat it exactly
//! as they would each of those rows. So no key needs to be unique, or to have a match.

use std::sync::Arc;

use itertools::Itertools;
use model::{
    Aggregate, AggregateCall, Column, Expr, Function, Table, Type, Value,
    derived::{Available, Definition, Measure, Relation},
    logical::{Logical, Names},
};

use super::{
    algebra::{Algebra, Binding, bigint, filter, is_not_zero, join, map},
    block::{Block, Equalities, Leaf, all_equal, unpadded},
};
use crate::prepare::conditions::{equality, is_movable, reads_only, restriction, substitute};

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

    /// The block's result. `None` if the rollup's difference cannot be had.
    pub fn rewrite(&self, block: &Block, available: &Available, names: &mut Names) -> Option<Logical> {
        let mut algebra = Algebra { definition: &available.definition, bases: &bases(block), names };
        let (keys, measures) = self.columns.split_at(available.definition.keys.len());
        let partial = |(partial, (_, call)): (&Partial, &(Column, Measure))| partial.expr(call, measures);
        let partials = self.partials.iter().zip(&block.calls).map(partial).collect_vec();
        // One that can fail must not see a group whose rows have all been deleted.
        let (early, late): (Vec<_>, Vec<_>) =
            self.conditions.iter().cloned().partition(|it| is_movable(it) && reads_only(it, keys));
        let read = late.iter().chain(self.others.iter().flat_map(|it| &it.1)).chain(&self.keys).chain(&partials);
        let read = read.flat_map(Expr::columns).chain([measures[0]]).collect_vec();

        let mut rows = self.groups(&mut algebra, available, &read, early)?;
        for (at, on) in self.others.iter().sorted_by_key(|it| block.leaves[it.0].attachment.is_some()) {
            rows = join(block.leaves[*at].kind(), rows, block.leaves[*at].node.clone(), on.clone());
        }
        let (delivered, outputs) = (rows.columns(), block.calls.iter().map(|it| it.0));
        let made = block.keys.iter().map(|it| it.0).zip(self.keys.iter().cloned());
        let rows = map(filter(rows, late), made.filter(|it| !delivered.contains(&it.0)).collect());
        let is_grouped = keys.iter().all(|key| !read.contains(key) || self.keys.contains(&(*key).into()));
        if is_grouped && self.others.is_empty() && !self.keys.is_empty() {
            return Some(map(rows, outputs.zip(partials).collect()));
        }
        let (input, partials) = algebra.computed(rows, partials);
        let merge = |((output, call), partial): (&(Column, Measure), Column)| {
            Some(AggregateCall {
                function: call.function.merge()?,
                args: vec![partial],
                order: vec![],
                output: *output,
            })
        };
        let calls = block.calls.iter().zip(partials).map(merge).collect::<Option<_>>()?;
        Some(Logical::Aggregate { input: Box::new(input), keys: block.keys.iter().map(|it| it.0).collect(), calls })
    }

    /// The rollup at the statement's version, grouped by those of its keys that are `read`. `conditions` may read any key.
    fn groups(
        &self,
        whole: &mut Algebra,
        Available { definition, table, lag }: &Available,
        read: &[Column],
        conditions: Vec<Expr>,
    ) -> Option<Logical> {
        let under = |binding: Binding| conditions.iter().map(|it| substitute(it, &binding)).collect_vec();
        let scanned = self.columns.iter().map(|&it| whole.twin(it)).collect_vec();
        let stored = whole.stored(table, scanned.iter().copied().enumerate().collect());
        let stored =
            filter(stored, under(self.columns.iter().copied().zip(scanned.iter().map(|&it| it.into())).collect()));

        let wanted = self.columns.iter().positions(|it| read.contains(it)).collect_vec();
        let (keys, measures) = wanted.split_at(wanted.partition_point(|&at| at < definition.keys.len()));
        let on_bases = under(self.columns.iter().copied().zip(definition.keys.iter().cloned()).collect());
        let narrowed = Definition {
            conditions: [definition.conditions.clone(), on_bases].concat(),
            keys: keys.iter().map(|&at| definition.keys[at].clone()).collect(),
            measures: measures.iter().map(|&at| definition.measures[at - definition.keys.len()].clone()).collect(),
            ..Definition::clone(definition)
        };
        let mut algebra = Algebra { definition: &narrowed, bases: whole.bases, names: whole.names };
        let mut inputs = vec![(stored, wanted.iter().map(|&at| scanned[at]).collect())];
        if definition.relations.iter().any(|it| lag.of(it.table).rows() > 0) {
            inputs.push(algebra.difference(lag)?);
        }
        let (all, outputs) = (algebra.union(inputs), measures.iter().map(|&at| self.columns[at]).collect_vec());
        let keys = keys.iter().zip(&all.1).map(|(&at, &key)| (self.columns[at], key.into())).collect();
        Some(map(filter(algebra.added_up(all, &outputs), vec![is_not_zero(outputs[0])]), keys))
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

fn bases(block: &Block) -> Vec<Arc<Table>> {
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

impl Partial {
    fn expr(&self, call: &Measure, measures: &[Column]) -> Expr {
        let case = |args: Vec<Expr>| Expr::call(Function::Case, args, call.ty);
        let cast = |expr: Expr, ty| if expr.ty() == ty { expr } else { Expr::call(Function::Cast, [expr], ty) };
        let rows = Expr::from(measures[0]);
        match self {
            &Self::Stored { measure, counted_by: 0 } => measures[measure].into(),
            &Self::Stored { measure, counted_by } => case(vec![
                is_not_zero(measures[counted_by]),
                measures[measure].into(),
                Expr::Literal(Value::Null, call.ty),
            ]),
            Self::Constant(value) if call.function == Aggregate::Count => {
                case(vec![Expr::call(Function::IsNull, [value.clone()], Type::Boolean), bigint(0), rows])
            }
            Self::Constant(value) if call.function == Aggregate::Sum => {
                let rows = if call.ty == Type::BigInt { rows } else { cast(rows, Type::numeric(19, 0)) };
                Expr::call(Function::Multiply, [cast(value.clone(), call.ty), rows], call.ty)
            }
            Self::Constant(value) => cast(value.clone(), call.ty),
            Self::Case(arms, otherwise) => {
                let arms = arms.iter().flat_map(|(condition, result)| [condition.clone(), result.expr(call, measures)]);
                case(arms.chain([otherwise.expr(call, measures)]).collect())
            }
        }
    }
}
