//! SQL's aggregates, each as an expression over one or two of the few that nodes can compute.

use expression::{Coercion, Gathering, Spread};
use model::{Aggregate, Column, Error, Expr, Result, SqlState, Type};

use super::{
    QueryBinder,
    clauses::Order,
    comparison::row_items,
    fail,
    function::{Call, no_such_function},
    refuse,
    scope::{Block, Clause},
    summaries::is_summary,
};
use crate::lower::{Candidates, tree};

#[rustfmt::skip]
pub const NAMES: &[&str] = &[
    "array_agg", "json_agg", "json_object_agg", "jsonb_agg", "jsonb_object_agg", "bit_and", "bit_or", "bit_xor",
    "avg", "bool_and", "bool_or", "corr", "count", "covar_pop", "covar_samp", "every", "max", "min", "regr_avgx",
    "regr_avgy", "regr_count", "regr_intercept", "regr_r2", "regr_slope", "regr_sxx", "regr_sxy", "regr_syy", "stddev",
    "stddev_pop", "stddev_samp", "string_agg", "sum", "var_pop", "var_samp", "variance",
    "any_value", "approx_count_distinct", "approx_quantile", "arg_max", "arg_min", "max_by", "median", "min_by",
];

const BITWISE: [(Aggregate, &str); 3] =
    [(Aggregate::BitAnd, "bit_and"), (Aggregate::BitOr, "bit_or"), (Aggregate::BitXor, "bit_xor")];

/// GROUPING gives an integer with one bit for each.
const MAX_GROUPING_ARGUMENTS: usize = 31;

/// An aggregate whose arguments are not yet columns.
pub struct Part {
    pub request: Request,
    pub output: Column,
}

#[derive(PartialEq)]
pub struct Request {
    pub function: Aggregate,
    pub args: Vec<Expr>,
    pub distinct: bool,
    pub order: Vec<Order>,
    /// Of a percentile or a mode, which is a minimum or a maximum of some of the distinct values.
    pub candidates: Option<Candidates>,
}

impl Request {
    pub fn new(function: Aggregate, args: &[Expr]) -> Self {
        Self { function, args: args.to_vec(), distinct: false, order: Vec::new(), candidates: None }
    }
}

/// How to compute one of SQL's aggregates.
pub struct Recipe {
    pub args: Vec<Expr>,
    /// Each takes `args`. With its name and its type.
    pub parts: Vec<(Aggregate, &'static str, Type)>,
    pub finish: Finish,
}

pub enum Finish {
    AsItIs,
    Average,
    Spread(Spread, Type),
    Paired(String),
    Gathered(Gathering, Box<expression::Environment>),
    ValueOfKeyed(Type),
    DistinctCount,
    Quantiles { fractions: Vec<Expr>, is_array: bool, ty: Type },
}

impl Recipe {
    /// The aggregate's value, from those of its parts.
    pub fn finish(&self, parts: &[Column]) -> Result<Expr> {
        match self.finish {
            Finish::AsItIs => Ok(parts[0].into()),
            Finish::Gathered(ref gathering, ref environment) => gathering.finish(parts[0].into(), environment),
            Finish::Average => expression::average(parts[0].into(), parts[1].into()),
            Finish::Paired(ref name) => expression::paired_statistic(name, parts[0].into()),
            Finish::Spread(kind, input) => expression::spread(kind, parts[0].into(), input),
            Finish::ValueOfKeyed(ty) => Ok(expression::value_of_keyed(parts[0].into(), ty)),
            Finish::DistinctCount => Ok(expression::count_from_sketch(parts[0].into())),
            Finish::Quantiles { ref fractions, is_array, ty } => {
                let at = |fraction| expression::quantile_from_sketch(parts[0].into(), fraction, ty);
                if !is_array {
                    return at(fractions[0].clone());
                }
                let least = at(Expr::Literal(model::Value::Float(model::Float(0.0)), Type::Double))?;
                let array = expression::array_of(
                    fractions.iter().cloned().map(at).collect::<Result<_>>()?,
                    least.ty().unmodified(),
                )?;
                Ok(tree::when(tree::not(tree::is_null(least)), array))
            }
        }
    }
}

impl QueryBinder<'_> {
    pub fn aggregate(&mut self, call: &Call) -> Result<Expr> {
        let (windows, sets) = (self.block().windows.len(), self.block().sets.calls.len());
        let first_mention = self.mentions.len();
        let row = match call.args[..] {
            [only] if call.name == "count" && call.distinct && call.order.is_empty() => row_items(only),
            _ => None,
        };
        let args = if let Some(row) = &row { self.exprs(row.iter().copied())? } else { self.arguments(call)? };
        let mut order = self.orders(call.order)?;
        let filter = self.aggregate_filter(call)?;
        refuse(&[(self.block().sets.calls.len() > sets, "a set-returning function inside an aggregate")])?;
        args.iter()
            .filter(|_| call.distinct && !call.name.starts_with("json"))
            .try_for_each(|arg| expression::require_order(arg.ty()))?;
        if self.block().windows.len() > windows {
            return fail(SqlState::GROUPING_ERROR, "aggregate function calls cannot contain window function calls");
        }
        let inputs = args.iter().chain(&filter).chain(order.iter().map(|key| &key.expr));
        let level = self.owner(first_mention, inputs, "aggregate functions")?;
        if call.within_group {
            return self.ordered_set(&call.name, level, args, order, filter);
        }
        if call.name == "median" {
            return self.median(call, level, args, filter);
        }
        if row.is_some() {
            return self.count_distinct_rows(level, args, filter);
        }
        let positions: Option<Vec<_>> = order.iter().map(|key| args.iter().position(|arg| *arg == key.expr)).collect();
        let recipe = self.recipe(call, args, filter)?;
        if call.distinct {
            let Some(positions) = positions else {
                let message = "in an aggregate with DISTINCT, ORDER BY expressions must appear in argument list";
                return fail(SqlState::INVALID_COLUMN_REFERENCE, message);
            };
            let first = if matches!(recipe.finish, Finish::Gathered(..)) { 2 } else { 0 };
            order.iter_mut().zip(positions).for_each(|(key, at)| key.expr = recipe.args[first + at].clone());
        }
        let is_of_floats =
            is_of_pairs(&call.name) || recipe.args.iter().any(|arg| matches!(arg.ty(), Type::Real | Type::Double));
        let adds =
            |function| !matches!(function, Aggregate::Count | Aggregate::Min | Aggregate::Max | Aggregate::StringAgg);
        let adds_floats = is_of_floats && recipe.parts.iter().any(|part| adds(part.0));
        refuse(&[(adds_floats && !order.is_empty(), "ORDER BY in a sum or an average of floats")])?;
        let mut outputs = Vec::new();
        for &(function, name, ty) in &recipe.parts {
            let distinct = call.distinct && !matches!(function, Aggregate::Min | Aggregate::Max);
            let order = if function == Aggregate::StringAgg { order.clone() } else { Vec::new() };
            let request = Request { distinct, order, ..Request::new(function, &recipe.args) };
            outputs.push(self.part(level, request, name, ty));
        }
        recipe.finish(&outputs)
    }

    /// The column in which the block at `level` computes `request`.
    pub fn part(&mut self, level: usize, request: Request, name: &str, ty: Type) -> Column {
        let same = self.blocks[level].aggregates.iter().find(|part| part.request == request);
        let output = same.map(|part| part.output).unwrap_or_else(|| {
            let output = self.part_column(name, request.distinct && request.candidates.is_none(), &request.args, ty);
            self.blocks[level].aggregates.push(Part { request, output });
            output
        });
        self.mentions.push(output);
        output
    }

    /// A row counts even if its fields are NULL. So what is counted is a constant, and the fields only tell rows apart.
    fn count_distinct_rows(&mut self, level: usize, fields: Vec<Expr>, filter: Option<Expr>) -> Result<Expr> {
        let filter = self.once(filter.unwrap_or(Expr::TRUE));
        let args = [Expr::TRUE].into_iter().chain(fields).map(|arg| Ok(tree::when(filter.clone(), self.typed(arg)?)));
        let request = Request { distinct: true, ..Request::new(Aggregate::Count, &args.collect::<Result<Vec<_>>>()?) };
        Ok(self.part(level, request, "count", Type::BigInt).into())
    }

    pub fn aggregate_filter(&mut self, call: &Call) -> Result<Option<Expr>> {
        let bind = |filter| self.in_clause(Clause::Plain("FILTER"), |binder| binder.condition(filter, "FILTER"));
        call.filter.map(bind).transpose()
    }

    pub fn part_column(&mut self, name: &str, distinct: bool, args: &[Expr], ty: Type) -> Column {
        let of = args.first().map_or("*".into(), |arg| self.builder.describe(arg));
        let column = self.builder.names.column(format!("{name}({}{of})", if distinct { "DISTINCT " } else { "" }), ty);
        self.builder.pass_on_collation(args, column);
        column
    }

    pub fn recipe(&mut self, call: &Call, args: Vec<Expr>, filter: Option<Expr>) -> Result<Recipe> {
        let Recipe { mut args, parts, finish } =
            if is_summary(&call.name) { self.summary(call, args)? } else { self.recipe_in_postgres(call, args)? };
        if let Some(filter) = filter {
            let first = args.first().cloned().unwrap_or(Expr::TRUE);
            args.splice(..args.len().min(1), [tree::when(filter, first)]);
        }
        let args = args.into_iter().map(|arg| if expression::is_volatile(&arg) { self.once(arg) } else { arg });
        Ok(Recipe { args: args.collect(), parts, finish })
    }

    fn recipe_in_postgres(&mut self, call: &Call, mut args: Vec<Expr>) -> Result<Recipe> {
        use Type::*;
        let name = call.name.as_str();
        let spread = match name {
            "variance" | "var_samp" => Some(Spread::VarianceOfSample),
            "var_pop" => Some(Spread::VarianceOfPopulation),
            "stddev" | "stddev_samp" => Some(Spread::DeviationOfSample),
            "stddev_pop" => Some(Spread::DeviationOfPopulation),
            _ => None,
        };
        let count = (Aggregate::Count, "count", BigInt);
        let sum = |ty| expression::sum_type(ty).map(|ty| (Aggregate::Sum, "sum", ty));
        let extreme = |ty| match name {
            "min" | "bool_and" | "every" => (Aggregate::Min, "min", ty),
            _ => (Aggregate::Max, "max", ty),
        };
        let types: Vec<_> = args.iter().map(|arg| arg.ty().unrounded()).collect();
        let (wanted, parts, finish) = match (name, &types[..], spread) {
            ("count", [], _) if call.star => (vec![], vec![count], Finish::AsItIs),
            ("count", [], _) => {
                return fail(
                    SqlState::WRONG_OBJECT_TYPE,
                    "count(*) must be used to call a parameterless aggregate function",
                );
            }
            ("count", &[ty], _) => (vec![if ty == Unknown { Text } else { ty }], vec![count], Finish::AsItIs),
            ("sum" | "avg", [Unknown], _) => {
                return fail(SqlState::AMBIGUOUS_FUNCTION, format!("function {name}(unknown) is not unique"));
            }
            ("sum", &[ty @ (SmallInt | Integer | BigInt | Numeric(_) | LongNumeric | Real | Double | Interval)], _) => {
                let ty = expression::summand_type(ty);
                (vec![ty], vec![sum(ty)?], Finish::AsItIs)
            }
            ("sum", [Time], _) => (vec![Interval], vec![sum(Interval)?], Finish::AsItIs),
            ("avg", [Time], _) => (vec![Interval], vec![sum(Interval)?, count], Finish::Average),
            ("avg", [Real], _) => (vec![Double], vec![sum(Double)?, count], Finish::Average),
            ("avg", &[ty @ (SmallInt | Integer | BigInt | Numeric(_) | LongNumeric | Double | Interval)], _) => {
                let ty = expression::summand_type(ty);
                (vec![ty], vec![sum(ty)?, count], Finish::Average)
            }
            ("min" | "max", [Unknown | Varchar(_) | Name | Letter], _) => {
                (vec![Text], vec![extreme(Text)], Finish::AsItIs)
            }
            ("min" | "max", [Reg(_)], _) => (vec![Oid], vec![extreme(Oid)], Finish::AsItIs),
            ("min" | "max", [Char(_)], _) => (vec![Bpchar], vec![extreme(Bpchar)], Finish::AsItIs),
            ("min" | "max", &[ty], _) if !matches!(ty, Boolean | Bytea | Uuid | Jsonb) && ty.scalar() != Json => {
                (vec![ty], vec![extreme(ty)], Finish::AsItIs)
            }
            ("bool_and" | "every" | "bool_or", [Boolean | Unknown], _) => {
                (vec![Boolean], vec![extreme(Boolean)], Finish::AsItIs)
            }
            ("string_agg", [_, _], _) if types.iter().all(|&ty| ty.is_string() || ty == Unknown) => {
                (vec![Text, Text], vec![(Aggregate::StringAgg, "string_agg", Text)], Finish::AsItIs)
            }
            ("string_agg", [Bytea | Unknown, Bytea | Unknown], _) => {
                (vec![Bytea; 2], vec![(Aggregate::StringAgg, "string_agg", Bytea)], Finish::AsItIs)
            }
            (_, &[ty @ (SmallInt | Integer | BigInt)], _)
                if let Some((function, name)) = BITWISE.into_iter().find(|it| it.1 == name)
                    && call.over.is_some()
                    && self.schema.has_bitwise_aggregates() =>
            {
                (vec![ty], vec![(function, name, ty)], Finish::AsItIs)
            }
            _ if let Some(name) = Gathering::NAMES.into_iter().find(|known| *known == name) => {
                let finish = self.gathering(call, &mut args)?;
                (args.iter().map(Expr::ty).collect(), vec![(Aggregate::StringAgg, name, Bytea)], finish)
            }
            (_, &[ty @ (SmallInt | Integer | BigInt | Numeric(_))], Some(kind)) => {
                (vec![ty], vec![(Aggregate::PowerSums, "power sums", Bytea)], Finish::Spread(kind, ty))
            }
            (_, &[ty @ LongNumeric], Some(kind)) => {
                (vec![ty], vec![(Aggregate::LongPowerSums, "power sums", Bytea)], Finish::Spread(kind, ty))
            }
            (_, &[ty @ (Real | Double)], Some(kind)) => {
                (vec![Double], vec![(Aggregate::Moments, "moments", Bytea)], Finish::Spread(kind, ty))
            }
            (_, &[y, x], _) if is_of_pairs(name) && is_number(y) && is_number(x) => match name {
                "regr_count" => (vec![Double; 2], vec![count], Finish::AsItIs),
                _ => (vec![Double; 2], vec![(Aggregate::CoMoments, "comoments", Bytea)], Finish::Paired(name.into())),
            },
            _ => return no_such_function(name, &args),
        };
        let args = args.into_iter().zip(wanted).map(|(arg, ty)| self.cast(arg, ty, Coercion::Implicit));
        let mut args = args.collect::<Result<Vec<_>>>()?;
        if is_of_pairs(name) {
            args = vec![expression::pair(args)];
        }
        // `count(1)` counts rows. A window's constant stays, since it may repeat a key of a grouping set.
        if name == "count" && !call.distinct && call.over.is_none() {
            args.retain(|arg| !matches!(arg, Expr::Literal(value, _) if *value != model::Value::Null));
        }
        Ok(Recipe { args, parts, finish })
    }

    /// Makes `args` those of a `string_agg`. The user's own follow, if distinct rows are to be sorted by them.
    fn gathering(&mut self, call: &Call, args: &mut Vec<Expr>) -> Result<Finish> {
        let own: Vec<_> = args.drain(..).map(|arg| self.once(arg)).collect();
        let is_of_rows = call.args.iter().any(|arg| self.is_row(arg));
        let (gathering, part) = Gathering::new(&call.name, &own, is_of_rows, &self.environment)?;
        refuse(&[(call.distinct && part.ty().scalar() == Type::Json, &format!("DISTINCT in this {}", call.name))])?;
        args.extend([self.parameters.learn(part), tree::null(Type::Bytea)]);
        args.extend(own.into_iter().filter(|_| call.distinct && !call.order.is_empty()));
        Ok(Finish::Gathered(gathering, Box::new(self.environment.clone())))
    }

    pub fn grouping(&mut self, call: &Call) -> Result<Expr> {
        let first_mention = self.mentions.len();
        let args = self.exprs(call.args.iter().copied())?;
        if args.is_empty() || args.len() > MAX_GROUPING_ARGUMENTS {
            return fail(
                SqlState::TOO_MANY_ARGUMENTS,
                format!("GROUPING must have 1 to {MAX_GROUPING_ARGUMENTS} arguments"),
            );
        }
        let level = self.owner(first_mention, args.iter(), "grouping operations")?;
        if let Some((column, _)) = self.blocks[level].groupings.iter().find(|(_, earlier)| *earlier == args) {
            return Ok((*column).into());
        }
        let column = self.part_column("grouping", false, &args, Type::Integer);
        self.blocks[level].groupings.push((column, args));
        Ok(column.into())
    }

    /// An aggregate belongs to the innermost block whose columns its text mentions, even if it is written in a subquery.
    /// As in PostgreSQL, what it reads through a WITH query does not count.
    fn owner<'e>(&self, first_mention: usize, args: impl Iterator<Item = &'e Expr>, what: &str) -> Result<usize> {
        let (mentioned, read) = (&self.mentions[first_mention..], Vec::from_iter(args.flat_map(|arg| self.reads(arg))));
        let innermost = |columns: &[Column]| {
            let has =
                |it: &Block| columns.iter().any(|&column| it.scope.has(column)) || has_aggregate_among(it, columns);
            self.blocks.iter().rposition(has)
        };
        let level = innermost(mentioned).unwrap_or(self.blocks.len() - 1);
        match self.blocks[level].clause {
            Clause::Plain(place) => fail(SqlState::GROUPING_ERROR, format!("{what} are not allowed in {place}")),
            _ if has_aggregate_among(&self.blocks[level], &read) => {
                fail(SqlState::GROUPING_ERROR, "aggregate function calls cannot be nested")
            }
            _ if innermost(&read) > Some(level) => {
                Err(Error::unsupported("an outer query's aggregate over a WITH query that reads a subquery's columns"))
            }
            _ => Ok(level),
        }
    }
}

fn has_aggregate_among(block: &Block, columns: &[Column]) -> bool {
    block.aggregates.iter().any(|part| columns.contains(&part.output))
}

fn is_of_pairs(name: &str) -> bool {
    name == "regr_count" || expression::is_paired_statistic(name)
}

/// Whether a function of doubles takes it.
pub fn is_number(ty: Type) -> bool {
    use Type::*;
    matches!(ty, SmallInt | Integer | BigInt | Numeric(_) | LongNumeric | Real | Double | Unknown)
}
