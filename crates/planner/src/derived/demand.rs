//! From a query to the definitions that would answer its parts.

use std::{collections::HashMap, sync::Arc};

use itertools::Itertools;
use model::{
    Aggregate, Column, Error, Expr, Function, Result, Table, TableId, TableStats,
    derived::{Definition, Demand, Layout, Measure, Relation},
    logical::{Logical, Names, Query},
};

use super::{
    algebra::{Algebra, Binding},
    block::{Block, Equalities, all_equal, unpadded},
    choose::{at, normalized, places},
    copy::Selection,
    propose::laid_out,
    rollup::{Match, can_be_weighted, own_conditions},
};
use crate::{
    Context,
    prepare::conditions::{reads_only, substitute},
    stages::tables,
};

/// What each of a query's aggregations asks of its largest table and of those joined with that.
pub fn demands(query: &Query, stats: &HashMap<TableId, Arc<TableStats>>) -> Vec<Demand> {
    if !query.recursions.is_empty() {
        return vec![];
    }
    let (query, rows) = (normalized(query), |table: TableId| stats.get(&table).map_or(0, |it| it.rows) + 1);
    let all_rows: u64 = query.shared.iter().chain([&query.root]).flat_map(tables).map(|it| rows(it.id)).sum();
    let demand = |path| {
        let block = Block::of(at(&query, &path))?;
        let leaves = block.joined_with(block.largest(&rows)?, &|_| true);
        let demand = block.demand(&leaves, &|_| true)?;
        let own_rows: u64 = demand.definition.relations.iter().map(|it| rows(it.table)).sum();
        Some(Demand { share: own_rows as f64 / all_rows as f64, ..demand })
    };
    places(&query, false).into_iter().filter_map(demand).collect()
}

/// The derived table that holds a query's result, and for each output the keys that it is, or is computed from.
///
/// Outputs that a join makes equal are one key, and an aggregate has none.
pub fn define(query: &Query, context: &Context) -> Result<(Definition, Vec<Vec<usize>>)> {
    let query = normalized(query);
    let (mut node, mut output) = (&query.root, query.output.iter().map(|&it| Expr::from(it)).collect_vec());
    while let Logical::Map { input, exprs } = node {
        (node, output) = (input, output.iter().map(|it| substitute(it, exprs)).collect());
    }
    let rollup = |block: Block| {
        let leaves = block.joined_with(block.largest(&|_| 0)?, &|_| true);
        let definition = block.demand(&leaves, &|_| true).filter(|_| leaves.len() == block.leaves.len())?.definition;
        let spelling = block.spelling(&leaves);
        // An aggregate's column has no spelling, and its id may be that of a key.
        let is_aggregate = |it: &Expr| block.calls.iter().any(|call| it.columns().contains(&call.0));
        let spelled = |it: &Expr| (!is_aggregate(it)).then(|| spelling.of(&substitute(it, &block.keys)));
        Some((definition, output.iter().map(spelled).collect_vec()))
    };
    let copy =
        |selection: Selection| (selection.definition(), output.iter().map(|it| Some(selection.defined(it))).collect());
    let found = Block::of(node).and_then(rollup).or_else(|| Selection::of(node, &query).map(copy));
    let (mut definition, listed) = found.ok_or_else(|| {
        Error::unsupported("a derived table of this query").with_hint(
            "It may select columns of one table, or group inner and left joins of tables with count, sum, avg, min and max.",
        )
    })?;
    definition.keys.sort_by_key(|key| listed.iter().position(|it| it.as_ref() == Some(key)).unwrap_or(usize::MAX));
    let bases = tables(&query.root).into_iter().cloned().collect_vec();
    let outputs =
        listed.iter().map(|it| keys_under(it.as_ref()?, &definition.keys)).map(Option::unwrap_or_default).collect();
    Ok((laid_out(Demand { definition, joined_by: vec![], share: 1.0 }, &bases, context)?.remove(0).definition, outputs))
}

/// None if it reads anything else.
fn keys_under(expr: &Expr, keys: &[Expr]) -> Option<Vec<usize>> {
    match expr {
        _ if let Some(at) = keys.iter().position(|key| key == expr) => Some(vec![at]),
        Expr::Call { args, .. } => {
            Some(args.iter().map(|it| keys_under(it, keys)).collect::<Option<Vec<_>>>()?.concat())
        }
        _ => expr.columns().is_empty().then(Vec::new),
    }
}

/// Whether a derived table could serve the query that made `demand`. `bases` has that one's tables.
pub fn covers(definition: &Definition, demand: &Demand, bases: &[Arc<Table>]) -> bool {
    let asked = &demand.definition;
    if definition.is_copy() || asked.is_copy() {
        let rest = asked.conditions.iter().filter(|it| !definition.conditions.contains(it));
        return (&definition.relations, &definition.measures) == (&asked.relations, &asked.measures)
            && definition.conditions.iter().all(|it| asked.conditions.contains(it))
            && rest.chain(&asked.keys).flat_map(Expr::columns).all(|it| definition.keys.contains(&it.into()));
    }
    let mut names = Names::default();
    let ((rows, _), _) = Algebra { definition: asked, bases, names: &mut names }.rolled_up();
    Block::of(&rows).is_some_and(|block| Match::find(&block, definition, &mut names).is_some())
}

/// How a definition writes a block's expressions.
pub struct Spelling {
    /// The leaf of each relation.
    leaves: Vec<usize>,
    renames: Binding,
    equalities: Equalities,
}

impl Spelling {
    pub fn of(&self, expr: &Expr) -> Expr {
        self.equalities.spelling(&substitute(expr, &self.renames))
    }
}

impl Block<'_> {
    /// Of the tables of its inner joins.
    pub fn largest(&self, rows: &dyn Fn(TableId) -> u64) -> Option<usize> {
        let inner = self.leaves.iter().enumerate().filter(|it| it.1.attachment.is_none());
        inner.filter_map(|(at, leaf)| Some((rows(leaf.tables().next()?), at))).max().map(|it| it.1)
    }

    /// `first`, and those of the `wanted` leaves that a definition can join with it, in an order in which it can.
    pub fn joined_with(&self, first: usize, wanted: &dyn Fn(usize) -> bool) -> Vec<usize> {
        let mut leaves = vec![first];
        loop {
            let have = self.columns_of(&leaves);
            let can_join = |&at: &usize| {
                let own = self.columns_of(&[at]);
                let both = [&have[..], &own].concat();
                let spans = |read: &[Column]| [&have, &own].iter().all(|side| read.iter().any(|it| side.contains(it)));
                match self.leaves[at].attachment {
                    Some(_) => self.leaves[at].conditions.iter().all(|it| reads_only(it, &both)),
                    None => {
                        self.equalities.classes.iter().any(|class| spans(class))
                            || self.conditions.iter().any(|it| reads_only(it, &both) && spans(&it.columns()))
                    }
                }
            };
            let rest = (0..self.leaves.len()).filter(|at| !leaves.contains(at) && !self.leaves[*at].scans.is_empty());
            let Some(next) = rest.filter(|&at| wanted(at)).find(can_join) else { return leaves };
            leaves.push(next);
        }
    }

    /// The smallest rollup of `leaves` that serves the block, and stores only expressions that are `fixed`.
    pub fn demand(&self, leaves: &[usize], is_fixed: &dyn Fn(&Expr) -> bool) -> Option<Demand> {
        let (spelling, columns) = (self.spelling(leaves), self.columns_of(leaves));
        let mut needs = Needs { block: self, columns: &columns, is_fixed, keys: vec![], measures: vec![] };
        for class in self.equalities.classes.iter().filter(|class| class.iter().any(|it| !columns.contains(it))) {
            needs.keys.extend(class.iter().find(|it| columns.contains(it)).map(|&it| Expr::from(it)));
        }
        let conditions = self.conditions.iter().filter(|it| !self.equalities.imply(it));
        let (own, joining): (Vec<_>, Vec<_>) = conditions.partition(|it| reads_only(it, &columns));
        let others = (0..self.leaves.len()).filter(|at| !leaves.contains(at)).flat_map(|at| self.leaves[at].on());
        joining.into_iter().chain(others).try_for_each(|it| needs.value(it))?;
        let joining = needs.keys.len();
        let (stored, varying): (Vec<_>, Vec<_>) = own.into_iter().partition(|it| is_fixed(it));
        varying.into_iter().try_for_each(|it| needs.value(it))?;
        let filtered = needs.keys.len();
        self.keys.iter().try_for_each(|it| needs.value(&it.1))?;
        self.calls.iter().try_for_each(|it| needs.call(&it.1))?;

        let needed = needs.keys.iter().map(|it| spelling.of(it)).collect_vec();
        let keys = in_order(needed.iter().cloned());
        let positions = |some: &[Expr]| keys.iter().positions(|key| some.contains(key)).collect_vec();
        let measure = |it: Measure| Measure { argument: it.argument.as_ref().map(|it| spelling.of(it)), ..it };
        let measures = needs.measures.into_iter().map(measure).sorted_by_cached_key(model::encode);
        let side = |&at: &usize| {
            let (leaf, on) = (&self.leaves[at], in_order(own_conditions(self, at).iter().map(|it| spelling.of(it))));
            let mut attachment = leaf.attachment.as_ref().map(|it| (it.0, on));
            leaf.tables().map(move |table| Relation { table, attachment: attachment.take() })
        };
        let (joined_by, order) = (positions(&needed[..joining]), positions(&needed[joining..filtered]));
        let definition = Definition {
            relations: spelling.leaves.iter().flat_map(side).collect(),
            conditions: in_order(spelling.equalities.conditions().chain(stored.iter().map(|it| spelling.of(it)))),
            measures: [Measure::ROWS].into_iter().chain(measures).dedup().collect(),
            layout: Layout::Parts(1),
            keys,
            order,
            narrow: vec![],
        };
        Some(Demand { definition, joined_by, share: 1.0 })
    }

    fn spelling(&self, leaves: &[usize]) -> Spelling {
        // An attached side may read an earlier one, so those keep their order.
        let rank = |&at: &usize| match &self.leaves[at] {
            leaf if leaf.attachment.is_none() => (false, leaf.tables().next(), at),
            _ => (true, None, at),
        };
        let leaves = leaves.iter().copied().sorted_by_key(rank).collect_vec();
        let mut renames = vec![];
        for (relation, (_, columns)) in leaves.iter().flat_map(|&at| &self.leaves[at].scans).enumerate() {
            renames.extend(columns.iter().map(|&(at, own)| (own, Definition::column(relation, at, own.ty))));
        }
        let renamed = |all: &[Column]| renames.iter().filter(|it| all.contains(&it.0)).map(|it| it.1).collect_vec();
        let equal = self.equalities.classes.iter().flat_map(|class| all_equal(&renamed(class))).collect_vec();
        let equalities = Equalities::new(&equal, &renamed(&unpadded(&self.leaves)));
        Spelling { leaves, renames: renames.iter().map(|&(own, defined)| (own, defined.into())).collect(), equalities }
    }
}

/// Those that can fail stay as they came, since one may guard the next.
fn in_order(exprs: impl Iterator<Item = Expr>) -> Vec<Expr> {
    let rank = |it: &Expr| if expression::can_fail(it) { Err(()) } else { Ok(model::encode(it)) };
    exprs.unique().sorted_by_cached_key(rank).collect()
}

/// What a rollup of some of a block's leaves must store.
struct Needs<'a> {
    block: &'a Block<'a>,
    /// Of those leaves.
    columns: &'a [Column],
    is_fixed: &'a dyn Fn(&Expr) -> bool,
    keys: Vec<Expr>,
    measures: Vec<Measure>,
}

impl Needs<'_> {
    /// Makes keys of its largest parts that can be. A group of 1.0 and 1.00 would forget which of them is left, so those cannot.
    fn value(&mut self, expr: &Expr) -> Option<()> {
        match expr {
            _ if !self.reads(expr) => {}
            _ if self.can_store(expr) && !expr.ty().has_equal_spellings() => self.keys.push(expr.clone()),
            Expr::Call { args, .. } => args.iter().try_for_each(|arg| self.value(arg))?,
            _ => return None,
        }
        Some(())
    }

    fn call(&mut self, call: &Measure) -> Option<()> {
        let Some(argument) = &call.argument else { return Some(()) };
        let is_counted = self.block.is_never_null(argument);
        let is_exact = can_be_weighted(call) || (call.function, call.ty) == (Aggregate::Sum, model::Type::LongNumeric);
        match argument {
            _ if call.function == Aggregate::Count && is_counted => {}
            _ if self.reads(argument) && self.can_store(argument) && is_exact => {
                self.measures.push(call.clone());
                let count = Measure { argument: Some(argument.clone()), ..Measure::ROWS };
                self.measures.extend((call.is_subtractable() && !is_counted).then_some(count));
            }
            Expr::Call { function: Function::Case, args, .. } => {
                for (at, arg) in args.iter().enumerate() {
                    let is_result = at % 2 == 1 || at + 1 == args.len();
                    if is_result {
                        self.call(&Measure { argument: Some(arg.clone()), ..*call })?
                    } else {
                        self.value(arg)?
                    }
                }
            }
            _ => self.value(argument).filter(|()| can_be_weighted(call))?,
        }
        Some(())
    }

    fn reads(&self, expr: &Expr) -> bool {
        expr.columns().iter().any(|it| self.columns.contains(it))
    }

    fn can_store(&self, expr: &Expr) -> bool {
        reads_only(expr, self.columns) && (self.is_fixed)(expr)
    }
}
