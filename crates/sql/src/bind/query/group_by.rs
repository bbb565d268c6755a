//! GROUP BY, and the rule that what comes after it may read only keys and aggregates.

use std::{
    cmp::Reverse,
    collections::{HashMap, HashSet},
    mem::{Discriminant, discriminant},
    ops::ControlFlow,
};

use itertools::Itertools;
use model::{Aggregate, AggregateCall, Column, Error, Expr, Result, SqlState, Type, Value, logical::Logical};
use sqlparser::ast;

use super::{
    QueryBinder,
    aggregate::{Part, Request},
    deferred::Work,
    expr::unnested,
    fail,
    function::plain_call,
    row_order::RowOrder,
    scope::{self, Clause},
};
use crate::{
    limits::{MAX_GROUPING_SETS, too_complex},
    lower::{Columns, Question, Rankings, is_one_of, tree},
    parse::identifier,
};

pub struct GroupBy {
    pub keys: Vec<Expr>,
    /// Positions in `keys`. A plain GROUP BY has one set.
    sets: Vec<Vec<usize>>,
}

impl GroupBy {
    pub fn of(keys: Vec<Expr>) -> Self {
        Self { sets: vec![(0..keys.len()).collect()], keys }
    }

    /// Those that some grouping set leaves out.
    pub fn optional_keys(&self) -> impl Iterator<Item = &Expr> {
        let counts = self.sets.iter().flat_map(|set| set.iter().unique()).counts();
        self.keys.iter().enumerate().filter(move |(at, _)| counts[at] < self.sets.len()).map(|(_, key)| key)
    }

    /// Whether both are keys, and every set that leaves out `key` also leaves out `other`.
    pub fn is_left_out_with(&self, key: &Expr, other: &Expr) -> bool {
        let positions = [key, other].map(|wanted| self.keys.iter().position(|key| key == wanted));
        let [Some(key), Some(other)] = positions else { return false };
        self.sets.iter().all(|set| set.contains(&key) || !set.contains(&other))
    }
}

/// How to read an aggregation's result in place of its input.
pub struct Grouped {
    /// Each key, and each placeholder that has been seen, with what stands for it now.
    replacements: HashMap<Expr, Expr>,
    hidden: Columns,
    /// How many bodies of functions enclose the part that is being looked at. No part of a body is a key.
    bodies: isize,
}

type Sets = Vec<Vec<usize>>;

/// Each key, with the ways in which it was written.
type Keys = Vec<(Expr, HashSet<Spelling>)>;

type Spelling = Vec<(Discriminant<ast::Expr>, Option<String>)>;

pub const IN_GROUP_BY: Clause = Clause::Plain("GROUP BY");

impl QueryBinder<'_> {
    /// In `SELECT x AS a, x AS b .. GROUP BY a, ROLLUP (b)` there are two keys, and a grouping set may leave out one of
    /// them. So each repetition of an output gets a placeholder of its own. So does a constant, which as a key must not
    /// be taken for equal constants elsewhere. Gives the placeholders.
    pub fn tell_outputs_apart(&mut self, group_by: &[ast::Expr], outputs: &mut [(String, Expr)]) -> Result<Vec<Expr>> {
        if !has_sets(group_by) {
            return Ok(Vec::new());
        }
        let (mut seen, mut placeholders) = (HashSet::new(), Vec::new());
        for (name, expr) in outputs {
            if !seen.insert(expr.clone()) || is_typed_constant(expr) {
                let value = self.typed(expr.clone())?;
                *expr = self.defer(name, Work::Once(value));
                placeholders.push(expr.clone());
            }
        }
        Ok(placeholders)
    }

    /// A volatile output that has not become a key needs no placeholder, which would hide it from `draw_keys`.
    pub fn restore_volatile<'e>(&self, told_apart: &[Expr], by: &GroupBy, exprs: impl Iterator<Item = &'e mut Expr>) {
        for expr in exprs.filter(|expr| told_apart.contains(expr)) {
            let original = self.original(expr);
            if expression::is_volatile(original) && !by.keys.iter().any(|key| self.original(key) == original) {
                *expr = original.clone();
            }
        }
    }

    pub fn group_by(&mut self, items: &[ast::Expr], outputs: &[(String, Expr)]) -> Result<GroupBy> {
        let (mut keys, mut sets) = (Vec::new(), vec![Vec::new()]);
        for item in items {
            let more = self.in_clause(IN_GROUP_BY, |binder| binder.sets(item, outputs, &mut keys))?;
            check_count(sets.len() * more.len())?;
            sets = sets.iter().cartesian_product(&more).map(|(set, more)| union(&[set, more])).collect();
        }
        let is_merged = sets.len() > 1 && keys.iter().any(|(_, spellings)| spellings.len() > 1);
        super::refuse(&[(is_merged, "grouping sets that spell one key in two ways")])?;
        Ok(GroupBy { keys: keys.into_iter().map(|(key, _)| key).collect(), sets })
    }

    /// What GROUP BY ALL stands for: the position of each output that reads the input, but no aggregate or window function.
    pub fn keys_of_all(&self, outputs: &[(String, Expr)]) -> Vec<ast::Expr> {
        let block = self.blocks.last().expect("a SELECT has a block");
        let (aggregates, windows) =
            (block.aggregates.iter().map(|it| it.output), block.windows.iter().map(|it| it.output));
        let computed: Columns = aggregates.chain(windows).chain(block.groupings.iter().map(|it| it.0)).collect();
        let is_key = |(_, output): &(String, Expr)| {
            let read = self.reads(output);
            read.iter().any(|&it| block.scope.has(it)) && !read.iter().any(|it| computed.contains(it))
        };
        let position = |at: usize| ast::Expr::value(ast::Value::Number((at + 1).to_string(), false));
        outputs.iter().positions(is_key).map(position).collect()
    }

    /// A table's primary key determines its other columns. So where it is among the keys, those that are `read` may be too.
    pub fn add_determined_keys<'e>(&mut self, by: &mut GroupBy, read: impl Iterator<Item = &'e Expr>) {
        let optional = by.optional_keys().collect_vec();
        let is_in_every_set = |key: Expr| by.keys.contains(&key) && !optional.contains(&&key);
        let is_grouped = |key: &[Column]| key.iter().all(|&column| is_in_every_set(column.into()));
        let mut determined = std::collections::HashMap::new();
        for item in &self.block().scope.tables {
            if let Some((origin, _)) = item.primary_key.as_ref().filter(|(_, key)| is_grouped(key)) {
                determined.extend(item.row.iter().map(|field| (field.column, *origin)));
            }
        }
        if determined.is_empty() {
            return;
        }
        let is_outermost_view = self.resolver.open_views.len() + self.resolver.defined_view.iter().len() == 1;
        for column in read.flat_map(|expr| self.reads(expr)).collect_vec() {
            if let Some(&origin) = determined.get(&column).filter(|_| !by.keys.contains(&column.into())) {
                by.sets.iter_mut().for_each(|set| set.push(by.keys.len()));
                by.keys.push(column.into());
                let table = is_outermost_view.then(|| self.schema.table_by_origin(origin)).flatten();
                self.notes.grouped_keys.extend(table.as_deref().map(model::dependencies::Needed::by_views));
            }
        }
    }

    /// A constant that is written out again means the first output that has it.
    pub fn constant_output(&self, key: &Expr, outputs: &[(String, Expr)]) -> Option<Expr> {
        let same = outputs.iter().map(|(_, output)| output).find(|output| self.original(output) == key);
        same.filter(|_| is_typed_constant(key)).cloned()
    }

    fn sets(&mut self, item: &ast::Expr, outputs: &[(String, Expr)], keys: &mut Keys) -> Result<Sets> {
        let (units, cube): (Vec<Vec<&ast::Expr>>, _) =
            match (item, plain_call(item, "rollup"), plain_call(item, "cube")) {
                (ast::Expr::GroupingSets(sets), ..) => {
                    let sets = sets.iter().map(|set| match &set[..] {
                        [only] => self.sets(only, outputs, keys),
                        all => Ok(vec![self.keys(all.iter().collect(), outputs, keys)?]),
                    });
                    let sets = sets.flatten_ok().take(MAX_GROUPING_SETS + 1).collect::<Result<Sets>>()?;
                    return check_count(sets.len()).map(|()| sets);
                }
                (ast::Expr::Rollup(units), ..) => (units.iter().map(|unit| unit.iter().collect()).collect(), false),
                (ast::Expr::Cube(units), ..) => (units.iter().map(|unit| unit.iter().collect()).collect(), true),
                (_, Some(units), _) => (units.into_iter().map(|unit| vec![unit]).collect(), false),
                (_, _, Some(units)) => (units.into_iter().map(|unit| vec![unit]).collect(), true),
                _ => return Ok(vec![self.keys(vec![item], outputs, keys)?]),
            };
        let units = units.into_iter().map(|unit| self.keys(unit, outputs, keys)).collect::<Result<Sets>>()?;
        if !cube {
            return check_count(units.len())
                .map(|()| (0..=units.len()).rev().map(|end| union(&units[..end])).collect());
        }
        check_count(2usize.saturating_pow(units.len() as u32))?;
        Ok(units.into_iter().powerset().map(|chosen| union(&chosen)).collect())
    }

    /// The positions of `items` in `keys`, to which the new ones are added.
    pub fn keys(&mut self, items: Vec<&ast::Expr>, outputs: &[(String, Expr)], keys: &mut Keys) -> Result<Vec<usize>> {
        let mut positions = Vec::new();
        for item in items {
            let key = match unnested(item) {
                ast::Expr::Tuple(items) => {
                    positions.extend(self.keys(items.iter().collect(), outputs, keys)?);
                    continue;
                }
                // Unlike in ORDER BY, a column of the input wins over an output of the same name.
                ast::Expr::Identifier(name)
                    if scope::find(&self.block().scope.fields, &identifier(name))?.is_some() =>
                {
                    self.expr(item)?
                }
                _ => self.output_or_expr(item, outputs, "GROUP BY")?,
            };
            expression::require_order(key.ty())?;
            let (read, block) = (self.reads(&key), self.block());
            let aggregates = block.aggregates.iter().map(|part| part.output);
            if aggregates.chain(block.groupings.iter().map(|(column, _)| *column)).any(|column| read.contains(&column))
            {
                return fail(SqlState::GROUPING_ERROR, "aggregate functions are not allowed in GROUP BY");
            }
            if block.windows.iter().any(|part| read.contains(&part.output)) {
                return fail(SqlState::WINDOWING_ERROR, "window functions are not allowed in GROUP BY");
            }
            let key = self.constant_output(&key, outputs).unwrap_or(key);
            let at = keys.iter().position(|(earlier, _)| *earlier == key).unwrap_or_else(|| {
                keys.push((key, HashSet::new()));
                keys.len() - 1
            });
            let (key, spellings) = &mut keys[at];
            spellings.extend(spelling(item, key));
            positions.push(at);
        }
        Ok(positions)
    }

    /// Aggregates `plan`, with all the aggregates that the block's expressions have asked for.
    pub fn group(
        &mut self,
        plan: &mut Logical,
        GroupBy { keys: exprs, sets }: GroupBy,
        arrival: &RowOrder,
    ) -> Result<Grouped> {
        let (hidden, parts) = (tree::delivered(plan), std::mem::take(&mut self.block().aggregates));
        let requests = parts.iter().map(|part| &part.request);
        let inputs = requests.flat_map(|it| it.args.iter().chain(it.order.iter().map(|key| &key.expr)));
        let mut columns = self.compute(plan, exprs.iter().chain(inputs).cloned().collect())?.into_iter();
        let mut keys = columns.by_ref().take(exprs.len()).collect_vec();
        let (mut plain, mut distinct_calls, mut rankings) = (Vec::new(), Vec::new(), Rankings::new());
        for Part { request: Request { function, args, distinct, order, candidates }, output } in parts {
            rankings.extend(candidates.map(|candidates| (output, candidates)));
            let args = columns.by_ref().take(args.len()).collect_vec();
            let stated = order.iter().zip(columns.by_ref()).map(|(key, column)| key.on(column)).collect_vec();
            let order = match function {
                // PostgreSQL finds distinct values by sorting them.
                Aggregate::StringAgg if distinct => RowOrder::distinct_on(stated, &args).shown_keys(),
                Aggregate::StringAgg => arrival.breaking_ties_of(&stated),
                Aggregate::Sum if !distinct && matches!(output.ty, Type::Real | Type::Double) => arrival.shown_keys(),
                _ => stated,
            };
            (if distinct { &mut distinct_calls } else { &mut plain }).push(AggregateCall {
                function,
                args,
                order,
                output,
            });
        }
        let mut set = match (sets.len() > 1, distinct_calls.is_empty()) {
            (true, true) => self.builder.roll_up(plan, &mut keys, &sets, &plain)?,
            (true, false) if rankings.is_empty() => {
                match self.builder.aggregate_apart(plan, &mut keys, &sets, (&plain, &distinct_calls), &rankings)? {
                    Some(apart) => {
                        *plan = apart;
                        Some(keys.remove(0))
                    }
                    None => self.builder.roll_up_distinct(plan, &mut keys, &sets, (&plain, &distinct_calls)),
                }
            }
            _ => None,
        };
        if set.is_none() {
            let mut calls = plain.iter_mut().chain(&mut distinct_calls).collect_vec();
            set = (sets.len() > 1).then(|| self.builder.expand_sets(plan, &mut keys, &sets, &mut calls));
            let all_keys = set.iter().chain(&keys).copied().collect_vec();
            self.builder.add_floats_in_order(plan, &all_keys, &mut plain);
            self.builder.add_distinct_floats(plan, &all_keys, &mut distinct_calls);
            let calls = (&plain[..], &distinct_calls[..]);
            let apart = set.is_none().then(|| self.builder.aggregate_apart(plan, &mut keys, &[], calls, &rankings));
            *plan = match apart.transpose()?.flatten() {
                Some(apart) => apart,
                None => self.builder.aggregate(tree::take(plan), all_keys, plain, distinct_calls, &rankings),
            };
        }
        let groupings = std::mem::take(&mut self.block().groupings).into_iter();
        let originals = exprs.iter().map(|key| self.original(key).clone()).collect_vec();
        let groupings = groupings.map(|(column, args)| Ok((column, grouping_value(&args, &originals, &sets, set)?)));
        *plan = tree::map(tree::take(plan), groupings.collect::<Result<_>>()?);
        // A constant key is the same constant afterwards, unless some set leaves it out.
        let keys = keys.into_iter().map(Expr::from);
        // A key that repeats an output also serves the expression itself, unless a later entry here does. Of several,
        // the first in the select list does, and placeholders are numbered in that order.
        let places = exprs.iter().map(|key| Reverse(key.columns().first().map(|column| column.id))).collect_vec();
        let repeats = originals.into_iter().zip(keys.clone()).zip(places).sorted_by_key(|(_, place)| *place);
        let replacements = repeats.map(|(entry, _)| entry).chain(exprs.into_iter().zip(keys));
        let replacements = replacements
            .filter(|(key, _)| !is_typed_constant(key) && (set.is_some() || !matches!(key, Expr::Literal(..))))
            .collect();
        Ok(Grouped { replacements, hidden, bodies: 0 })
    }

    /// `expr`, which was bound over an aggregation's input, over its result.
    pub fn regroup(&mut self, expr: &Expr, grouped: &mut Grouped) -> Result<Expr> {
        let may_be_key = grouped.bodies == 0 || matches!(expr, Expr::Column(_));
        if let Some(replacement) = grouped.replacements.get(expr).filter(|_| may_be_key) {
            return Ok(replacement.clone());
        }
        match expr {
            Expr::Call { function, args, ty } => {
                let entered = expression::marks::bodies_entered(*function, args);
                grouped.bodies += entered;
                let args = args.iter().map(|arg| match arg {
                    Expr::Literal(..) => Ok(arg.clone()),
                    _ => self.regroup(arg, grouped),
                });
                let args = args.collect::<Result<_>>()?;
                grouped.bodies -= entered;
                Ok(Expr::Call { function: *function, args, ty: *ty })
            }
            Expr::Column(column) if grouped.hidden.contains(column) => {
                let name = self.builder.names.of(*column);
                let rule = "must appear in the GROUP BY clause or be used in an aggregate function";
                fail(SqlState::GROUPING_ERROR, format!("column \"{name}\" {rule}"))
            }
            Expr::Column(column) if self.deferred.contains_key(column) => {
                let replacement = self.regroup_deferred(*column, grouped)?;
                grouped.replacements.insert(expr.clone(), replacement.clone());
                Ok(replacement)
            }
            _ => Ok(expr.clone()),
        }
    }

    fn regroup_deferred(&mut self, placeholder: Column, grouped: &mut Grouped) -> Result<Expr> {
        let mut work = self.deferred[&placeholder].work.clone();
        if let Work::Call(arguments, _) = &mut work {
            for (_, value) in arguments {
                *value = self.regroup(value, grouped)?;
            }
        }
        match &mut work {
            Work::Once(expr) => *expr = self.regroup(expr, grouped)?,
            Work::Set(column) => column.set = self.regroup(&column.set, grouped)?,
            Work::Subquery(subquery) | Work::Call(_, subquery) => {
                let mut renaming = tree::Renaming::new();
                for column in tree::outer_columns(&subquery.plan) {
                    if let Expr::Column(key) = self.regroup(&column.into(), grouped)? {
                        renaming.insert(column, key);
                    }
                }
                tree::rename(&mut subquery.plan, &renaming);
                if let Question::Any(test) = &mut subquery.question {
                    *test = self.regroup(test, grouped)?;
                }
            }
        }
        let name = self.builder.names.of(placeholder).to_owned();
        Ok(self.defer(&name, work))
    }
}

pub fn has_sets(group_by: &[ast::Expr]) -> bool {
    use ast::Expr::{Cube, GroupingSets, Rollup};
    group_by.iter().any(|item| matches!(item, GroupingSets(_) | Rollup(_) | Cube(_)))
}

/// One bit for each argument, which is set where the row's grouping set leaves that argument out.
fn grouping_value(args: &[Expr], keys: &[Expr], sets: &Sets, set: Option<Column>) -> Result<Expr> {
    // An untyped key has become a text.
    let is_same = |key: &Expr, arg: &Expr| match (key, arg) {
        (Expr::Literal(key, Type::Unknown), Expr::Literal(arg, Type::Text)) => key == arg,
        _ => key == arg,
    };
    let positions: Option<Vec<_>> = args.iter().map(|arg| keys.iter().position(|key| is_same(key, arg))).collect();
    let positions = positions.ok_or_else(|| {
        let message = "arguments to GROUPING must be grouping expressions of the associated query level";
        Error::new(SqlState::GROUPING_ERROR, message)
    })?;
    let integer = |value| Expr::Literal(Value::Int(value), Type::Integer);
    let Some(set) = set else { return Ok(integer(0)) };
    let bits = |set: &Vec<usize>| positions.iter().fold(0, |bits, at| bits << 1 | i64::from(!set.contains(at)));
    let by_bits = sets.iter().enumerate().map(|(number, set)| (bits(set), number)).into_group_map();
    let branches = by_bits.into_iter().sorted().flat_map(|(bits, numbers)| [is_one_of(set, numbers), integer(bits)]);
    Ok(Expr::call(model::Function::Case, branches.chain([tree::null(Type::Integer)]).collect_vec(), Type::Integer))
}

/// Thousands of sets may each repeat thousands of keys.
fn union(sets: &[impl AsRef<[usize]>]) -> Vec<usize> {
    model::interrupt::poll();
    sets.iter().flat_map(AsRef::as_ref).copied().collect()
}

/// A literal of unknown type is left out: only a whole output can be one, and its reader may still give it a type.
fn is_typed_constant(expr: &Expr) -> bool {
    expr.ty() != Type::Unknown && expr.columns().is_empty() && !expression::is_volatile(expr)
}

/// The operations of a key as they are written, unless it only names an output. Binding makes one expression of `x`
/// and `+x`, or of `a % b` and `mod(a, b)`, which are two keys to PostgreSQL.
fn spelling(item: &ast::Expr, key: &Expr) -> Option<Spelling> {
    use ast::Expr as E;
    if matches!(unnested(item), E::Identifier(_) | E::Value(_)) {
        return matches!(key, Expr::Column(_)).then(Vec::new);
    }
    let mut parts = Vec::new();
    let _ = ast::visit_expressions(item, |part| {
        let name = match part {
            E::Function(function) => function.name.0.last().map(|name| name.to_string().to_lowercase()),
            _ => None,
        };
        if !matches!(part, E::Nested(_) | E::Identifier(_) | E::CompoundIdentifier(_)) {
            parts.push((discriminant(part), name));
        }
        ControlFlow::<()>::Continue(())
    });
    Some(parts)
}

fn check_count(sets: usize) -> Result<()> {
    if sets > MAX_GROUPING_SETS {
        return Err(too_complex(format!("It has more than {MAX_GROUPING_SETS} grouping sets.")));
    }
    Ok(())
}
