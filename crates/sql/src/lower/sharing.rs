//! Results that are read more than once, and the last pass over a query.

use model::{
    Aggregate, AggregateCall, Column, Error, Expr, Function, Result, SortKey, Type,
    logical::{Logical, Query, Recursion},
};

use super::{
    Builder, Columns,
    tree::{self, Renaming},
};
use crate::limits::{MAX_DEPTH, too_complex};

#[derive(Clone)]
pub struct Shared {
    plan: Logical,
    pub never_null: Columns,
    /// It stays apart even if it is read only once.
    materialized: bool,
    /// The outer columns that it reads. With any, it is only a template, which `domain` turns into a shared result.
    parameters: Vec<Column>,
}

impl Builder {
    /// A plan that delivers `columns` of `plan`, and of which every `copy` delivers the same rows.
    ///
    /// A plan with outer columns has no single result that could be held. If it is repeatable, each copy computes it
    /// again. Otherwise the copies are *calls* of one template, which is computed once for all outer values as soon as
    /// those are known.
    pub fn share(&mut self, mut plan: Logical, columns: Vec<Column>, materialized: bool) -> Result<Logical> {
        let parameters = tree::outer_columns(&plan);
        if !parameters.is_empty() {
            if tree::is_volatile(&plan) {
                return Err(Error::unsupported("a volatile function in a correlated subquery that is read twice"));
            }
            if is_repeatable(&plan) {
                return Ok(plan);
            }
        }
        // Whatever is already written in terms of `columns` now reads them from the reference.
        let columns: Vec<_> = tree::unique(columns).into_iter().map(|column| (self.twin(column), column)).collect();
        tree::rename(&mut plan, &columns.iter().map(|&(source, column)| (column, source)).collect());
        let condition = passing(&parameters);
        self.shared.push(Shared { never_null: self.never_null(&plan), plan, materialized, parameters });
        Ok(tree::filter(Logical::Shared { index: self.shared.len() - 1, columns }, condition))
    }

    /// Lets the volatile parts of `plan` that read no outer column give the same rows to every outer row, and in every round.
    pub fn draw_once(&mut self, plan: &mut Logical) {
        let only_joins = matches!(plan, Logical::Join { on, .. } if !expression::is_volatile(on));
        if only_joins {
            plan.inputs_mut().into_iter().for_each(|input| self.draw_once(input));
        } else if tree::is_volatile(plan) && tree::outer_columns(plan).is_empty() {
            let columns = plan.columns();
            *plan = self.share(tree::take(plan), columns, false).expect("only a correlated plan is refused");
        }
    }

    /// Whether another query would get the same rows from `plan`, on the same snapshot.
    pub fn gives_same_rows(&self, plan: &Logical) -> bool {
        let readers = readers_of(&self.shared, plan);
        let read = self.shared.iter().zip(readers).filter(|(_, readers)| *readers > 0).map(|(shared, _)| &shared.plan);
        read.chain([plan]).all(|plan| is_repeatable(plan) && !tree::is_volatile(plan))
    }

    /// Whether `plan` has a volatile function, be it in a shared result.
    pub fn draws(&self, plan: &Logical) -> bool {
        tree::is_volatile(plan) || self.draws_once(plan)
    }

    /// Whether `plan` reads a volatile shared result, which is the same for all outer rows.
    pub fn draws_once(&self, plan: &Logical) -> bool {
        let mut read = self.shared.iter().zip(readers_of(&self.shared, plan));
        read.any(|(it, readers)| readers > 0 && tree::is_volatile(&it.plan))
    }

    /// The index that the next shared result will have.
    pub fn next_shared(&self) -> usize {
        self.shared.len()
    }

    /// Adds one of the two shared results of a `Recursion`, in which the columns `own` of `plan` become `columns`.
    pub fn share_round(&mut self, plan: Logical, own: Vec<Column>, columns: Vec<Column>) -> Result<()> {
        if !tree::outer_columns(&plan).is_empty() {
            return Err(correlated_recursion());
        }
        let plan = Logical::Union { inputs: vec![(plan, own)], columns };
        self.shared.push(Shared { plan, never_null: Columns::default(), materialized: true, parameters: Vec::new() });
        Ok(())
    }

    /// Takes the conditions on outer columns off a recursion's first round, so that it runs once for all outer rows. Gives
    /// them with the keys that they compare, which every row must hand on to those that follow from it.
    pub fn lift_from_first_round(&mut self, plan: &mut Logical, own: &[Column]) -> Result<(Vec<Expr>, Vec<Column>)> {
        let (own, outer) = (own.iter().copied().collect(), tree::outer_columns(plan).into_iter().collect());
        let (pulled, keys) = self.pull_partitioned(tree::take(plan), &own, &outer).ok_or_else(correlated_recursion)?;
        *plan = pulled.plan;
        Ok((pulled.conditions, tree::unique(keys)))
    }

    /// Lets those results within the recursive term of `outer` come before it that must be computed only once: recursions,
    /// and volatile results that do not depend on its rounds.
    fn move_behind_inner(&mut self, outer: &mut Recursion) -> Result<()> {
        let first = outer.latest;
        let (mut moved, mut staying): (Vec<_>, Vec<_>) =
            (first + 1..outer.all).partition(|&at| !self.reads_shared(&self.shared[at].plan, first));
        let last = self.recursions.last().map_or(0, |inner| inner.all);
        if staying.first().is_some_and(|&at| at <= last) {
            return Err(Error::unsupported("a recursive query that changes with each round of another"));
        }
        let needed = moved.iter().rposition(|&at| at <= last || tree::is_volatile(&self.shared[at].plan));
        staying.extend(moved.drain(needed.map_or(0, |at| at + 1)..));
        staying.sort_unstable();
        let order = [moved, vec![first], staying, vec![outer.all]].concat();
        let mut old: Vec<_> = self.shared.drain(first..).map(Some).collect();
        self.shared.extend(order.iter().filter_map(|at| old[at - first].take()));
        let renumber =
            |index: &mut usize| *index = order.iter().position(|old| old == index).map_or(*index, |at| first + at);
        for shared in &mut self.shared[first..] {
            tree::walk_mut(&mut shared.plan, &mut |operator| {
                if let Logical::Shared { index, .. } = operator {
                    renumber(index);
                }
            });
        }
        self.recursions.iter_mut().chain([outer]).flat_map(|it| [&mut it.latest, &mut it.all]).for_each(renumber);
        Ok(())
    }

    pub fn add_recursion(&mut self, mut recursion: Recursion) -> Result<()> {
        self.move_behind_inner(&mut recursion)?;
        // Put where it is read, it would give other values in every round.
        self.shared[..recursion.latest].iter_mut().for_each(|it| it.materialized |= tree::is_volatile(&it.plan));
        self.recursions.push(recursion);
        Ok(())
    }

    /// Whether `plan` reads a shared result, be it through others.
    pub fn reads_shared(&self, plan: &Logical, index: usize) -> bool {
        readers_of(&self.shared, plan)[index] > 0
    }

    /// If `operator` calls a template: which, and with what outer columns.
    pub fn as_call(&self, operator: &Logical) -> Option<Call> {
        let Logical::Filter { input, condition: Expr::Call { args, .. } } = operator else { return None };
        let Logical::Shared { index, .. } = **input else { return None };
        let is_template = !self.shared[index].parameters.is_empty();
        is_template.then(|| Call { template: index, arguments: args.iter().flat_map(Expr::columns).collect() })
    }

    /// The template's plan over the call's arguments, and what stands there for each of the template's columns.
    pub(super) fn expand(&mut self, call: &Call) -> Result<(Logical, Renaming)> {
        let Shared { plan, parameters, .. } = &self.shared[call.template];
        let (plan, parameters) = (plan.clone(), parameters.clone());
        let (mut plan, renaming) = self.copy(&plan)?;
        tree::rename(&mut plan, &parameters.into_iter().zip(call.arguments.iter().copied()).collect());
        Ok((plan, renaming))
    }

    /// As `share`, in place, except that a table is read again: that is cheaper than holding it.
    pub fn make_rereadable(&mut self, plan: &mut Logical) -> Result<()> {
        if !is_cheap(plan) || tree::is_volatile(plan) {
            let columns = plan.columns();
            *plan = self.share(tree::take(plan), columns, false)?;
        }
        Ok(())
    }

    /// The same plan with new columns, since each column has exactly one producer.
    pub fn copy(&mut self, plan: &Logical) -> Result<(Logical, Renaming)> {
        let mut leaves = 0;
        tree::walk(plan, &mut |operator| leaves += usize::from(operator.inputs().is_empty()));
        (0..leaves).try_for_each(|_| self.count_relation())?;
        let renaming = tree::produced(plan).into_iter().map(|column| (column, self.twin(column))).collect();
        let mut copy = plan.clone();
        tree::rename(&mut copy, &renaming);
        Ok((copy, renaming))
    }

    /// As `finish`, for a query that another follows. Columns and WITH queries keep their meaning for that one.
    pub fn finish_step(&mut self, root: Logical, output: Vec<Column>, order: Vec<SortKey>) -> Result<Query> {
        let (mut own, readers) = (self.clone(), readers_of(&self.shared, &root));
        self.spent.extend((0..readers.len()).filter(|&at| readers[at] > 0 && tree::is_volatile(&own.shared[at].plan)));
        own.finish(root, output, order)
    }

    /// Drops the shared results that nothing reads, and puts those that are read once where they are read.
    pub fn finish(&mut self, mut root: Logical, output: Vec<Column>, mut order: Vec<SortKey>) -> Result<Query> {
        let mut shared = std::mem::take(&mut self.shared);
        shared.iter_mut().map(|it| &mut it.plan).chain([&mut root]).try_for_each(|plan| self.order_letters(plan))?;
        self.stand_in(&mut root, order.iter_mut().map(|key| &mut key.column))?;
        let Self { names, mut recursions, spent, .. } = std::mem::take(self);
        let readers = readers_of(&shared, &root);
        if spent.iter().any(|&at| readers[at] > 0) {
            return Err(Error::unsupported(
                "reading a volatile WITH query both before and after drawing from a sequence",
            ));
        }
        let (mut kept, mut places) = (Vec::new(), Vec::new());
        for (Shared { mut plan, materialized, parameters, .. }, readers) in shared.into_iter().zip(readers) {
            if readers > 0 && !parameters.is_empty() {
                return Err(Error::internal("a correlated subquery was left without its outer rows"));
            }
            // A recursive result may read itself.
            let own = places.len();
            places.push(Place::Kept(kept.len()));
            if readers > 0 {
                settle(&mut plan, &mut places)?;
            }
            match readers > 1 || (readers == 1 && materialized) {
                true => kept.push(plan),
                false => places[own] = Place::Inline(plan),
            }
        }
        recursions.retain_mut(|it| {
            let (Place::Kept(latest), Place::Kept(all)) = (&places[it.latest], &places[it.all]) else { return false };
            (it.latest, it.all) = (*latest, *all);
            true
        });
        settle(&mut root, &mut places)?;
        Ok(Query { shared: kept, recursions, root, output, order, names })
    }
}

pub fn correlated_recursion() -> Error {
    Error::unsupported("a recursive query that reads a column of an outer query in this way")
        .with_hint("Only an equality in the WHERE of its first term may.")
}

/// Whether reading it again costs no more than holding it.
pub fn is_cheap(plan: &Logical) -> bool {
    match plan {
        Logical::Filter { input, .. } | Logical::Map { input, .. } => is_cheap(input),
        Logical::Limit { input, .. } if plan.is_barrier() => is_cheap(input),
        other => other.inputs().is_empty(),
    }
}

/// One reading of a template.
#[derive(PartialEq, Eq, Hash)]
pub struct Call {
    template: usize,
    pub arguments: Vec<Column>,
}

/// A condition that is always true and reads `arguments`. Under it, a call counts as reading those outer columns, and
/// follows when they are renamed.
pub fn passing(arguments: &[Column]) -> Option<Expr> {
    let mentions = arguments.iter().map(|&column| tree::is_null(column.into()));
    let args: Vec<_> = [Expr::TRUE].into_iter().chain(mentions).collect();
    (!arguments.is_empty()).then(|| Expr::call(Function::Or, args, Type::Boolean))
}

/// Whether it gives the same rows in whatever order its operators meet theirs. A limit or a window may choose among
/// ties, a sum of floats rounds by its order, and either of 0 and -0 may stand for a group.
fn is_repeatable(plan: &Logical) -> bool {
    let is_exact = |column: &Column| !column.ty.has_equal_spellings();
    let is_orderless = |call: &AggregateCall| {
        !matches!(call.function, Aggregate::StringAgg | Aggregate::CoMoments) && call.args.iter().all(is_exact)
    };
    let own = match plan {
        Logical::Limit { .. } | Logical::Window { .. } => plan.is_barrier(),
        Logical::Aggregate { keys, calls, .. } => keys.iter().all(is_exact) && calls.iter().all(is_orderless),
        _ => true,
    };
    own && plan.inputs().into_iter().all(is_repeatable)
}

enum Place {
    Kept(usize),
    Inline(Logical),
}

/// How often each result is read on behalf of `root`.
fn readers_of(shared: &[Shared], root: &Logical) -> Vec<usize> {
    let mut readers = vec![0; shared.len()];
    count_readers(root, &mut readers);
    for (index, result) in shared.iter().enumerate().rev() {
        if readers[index] > 0 {
            count_readers(&result.plan, &mut readers);
        }
    }
    readers
}

fn count_readers(plan: &Logical, readers: &mut [usize]) {
    tree::walk(plan, &mut |operator| {
        if let Logical::Shared { index, .. } = operator {
            readers[*index] += 1;
        }
    });
}

fn settle(plan: &mut Logical, places: &mut [Place]) -> Result<()> {
    tree::walk_mut(plan, &mut |operator| {
        for expr in tree::exprs_mut(operator) {
            *expr = expression::fold(std::mem::replace(expr, Expr::TRUE));
        }
        if let Logical::Shared { index, columns } = operator {
            match &mut places[*index] {
                Place::Kept(place) => *index = *place,
                Place::Inline(inline) => {
                    tree::rename(inline, &columns.iter().copied().collect());
                    *operator = tree::take(inline);
                }
            }
        }
    });
    if depth(plan) > MAX_DEPTH || tree::any_expr(plan, &|expr| expr.depth() > MAX_DEPTH) {
        return Err(too_complex(format!("Its operators or expressions are nested more than {MAX_DEPTH} deep.")));
    }
    Ok(())
}

fn depth(plan: &Logical) -> usize {
    1 + plan.inputs().into_iter().map(depth).max().unwrap_or(0)
}
