//! Window functions, their frames, and the WINDOW clause.

use expression::Coercion;
use itertools::Itertools;
use model::{
    Aggregate, Column, Comparison, Error, Expr, Float, Result, SqlState, Type, Value,
    logical::{Bound, Exclusion, Frame, Logical, Pick, Window, WindowCall, WindowFunction},
};
use sqlparser::ast::{self, WindowFrameBound, WindowFrameUnits};

use super::{
    QueryBinder, aggregate,
    clauses::Order,
    expr::{quoted, unnested},
    fail,
    function::{Call, no_such_function},
    refuse,
    row_order::RowOrder,
    scope::Clause,
};
use crate::{
    lower::tree,
    parse::{identifier, split_exclusion},
};

#[rustfmt::skip]
pub const NAMES: &[&str] = &[
    "cume_dist", "dense_rank", "first_value", "lag", "last_value", "lead", "nth_value", "ntile", "percent_rank", "rank",
    "row_number",
];

/// Those that give the value of one row, and so may ignore NULLs.
pub const PICKING: &[&str] = &["first_value", "lag", "last_value", "lead", "nth_value"];

/// A window function whose arguments are not yet columns.
pub struct WindowPart {
    function: WindowFunction,
    args: Vec<Expr>,
    over: Over,
    pub output: Column,
}

#[derive(Clone, PartialEq)]
struct Over {
    partition: Vec<Expr>,
    order: Vec<Order>,
    ends: [End; 2],
    exclusion: Exclusion,
    /// Whether repeats of a value are left out of the frame too.
    distinct: bool,
}

#[derive(Clone, PartialEq)]
enum End {
    Fixed(Bound),
    Range { key: Expr, limit: Expr },
}

impl WindowPart {
    pub fn keys(&self) -> impl Iterator<Item = &Expr> + Clone {
        self.over.partition.iter().chain(self.over.order.iter().map(|key| &key.expr))
    }

    pub fn args(&self) -> &[Expr] {
        &self.args
    }

    pub fn exprs_mut(&mut self) -> impl Iterator<Item = &mut Expr> {
        let Over { partition, order, ends, .. } = &mut self.over;
        let ends = ends.iter_mut().flat_map(|end| match end {
            End::Fixed(_) => Vec::new(),
            End::Range { key, limit } => vec![key, limit],
        });
        partition.iter_mut().chain(order.iter_mut().map(|key| &mut key.expr)).chain(&mut self.args).chain(ends)
    }
}

impl QueryBinder<'_> {
    pub fn window_function(&mut self, call: &Call, over: &ast::WindowType) -> Result<Expr> {
        if let Clause::Grouped(place) | Clause::Plain(place) = self.block().clause {
            return fail(SqlState::WINDOWING_ERROR, format!("window functions are not allowed in {place}"));
        }
        refuse(&[
            (
                call.distinct && NAMES.contains(&call.name.as_str()),
                "DISTINCT in a window function that is not an aggregate",
            ),
            (!call.order.is_empty(), "ORDER BY among a window function's arguments"),
        ])?;
        let (name, inside) = (call.name.as_str(), Clause::Grouped("the arguments or the window of a window function"));
        let args = self.in_clause(inside, |binder| binder.arguments(call))?;
        let over = self.in_clause(inside, |binder| binder.over(over))?;
        if aggregate::NAMES.contains(&name) {
            let filter = call.filter.map(|filter| self.in_clause(inside, |binder| binder.condition(filter, "FILTER")));
            let recipe = self.recipe(call, args, filter.transpose()?)?;
            let parts = recipe.parts.iter().map(|&(function, name, ty)| {
                let is_distinct = call.distinct || call.name == "approx_count_distinct";
                let distinct = is_distinct && !matches!(function, Aggregate::Min | Aggregate::Max);
                if distinct {
                    self.check_distinct(call, function, &recipe.args, &over)?;
                }
                let function = match over.exclusion {
                    Exclusion::NoOthers => WindowFunction::Aggregate(function),
                    exclusion => WindowFunction::Excluding(function, exclusion),
                };
                Ok(self.window_part(name, function, recipe.args.clone(), Over { distinct, ..over.clone() }, ty))
            });
            return recipe.finish(&parts.collect::<Result<Vec<_>>>()?);
        }
        if !NAMES.contains(&name) {
            self.call(name, args)?;
            let message = format!("OVER specified, but {name} is not a window function nor an aggregate function");
            return fail(SqlState::WRONG_OBJECT_TYPE, message);
        }
        refuse(&[(call.filter.is_some(), "FILTER in a window function that is not an aggregate")])?;
        let (function, args, ty) = self.positional_function(name, args)?;
        let ignores_nulls = call.null_treatment == Some(ast::NullTreatment::IgnoreNulls);
        if ignores_nulls {
            self.require_version_9("IGNORE NULLS")?;
        }
        let function = function.map(|function| picking(function, over.exclusion, ignores_nulls));
        Ok(function.map_or(tree::null(ty), |function| self.window_part(name, function, args, over, ty).into()))
    }

    fn check_distinct(&self, call: &Call, function: Aggregate, args: &[Expr], over: &Over) -> Result<()> {
        self.require_version_9("DISTINCT in a window function")?;
        let start_moves = over.ends[0] != End::Fixed(Bound::Unbounded);
        refuse(&[
            (over.exclusion != Exclusion::NoOthers, "DISTINCT over a frame with EXCLUDE"),
            (
                start_moves && function != Aggregate::Count,
                &format!("DISTINCT in {} over a frame whose start moves", call.name),
            ),
            (!args.iter().skip(1).all(super::marks::is_constant), "DISTINCT in a window with a separator that varies"),
        ])?;
        args.iter().try_for_each(|arg| expression::require_order(arg.ty()))
    }

    /// There is no function if a NULL argument makes the result NULL.
    fn positional_function(
        &mut self,
        name: &str,
        args: Vec<Expr>,
    ) -> Result<(Option<WindowFunction>, Vec<Expr>, Type)> {
        let plain = |function, ty| Ok((Some(function), Vec::new(), ty));
        let mut number = |arg: &Expr| match arg.ty() {
            Type::SmallInt | Type::Integer | Type::Unknown => {
                // A parameter takes the type of its first cast.
                let arg = self.cast(arg.clone(), Type::Integer, Coercion::Implicit)?;
                self.constant_integer(arg, name)
            }
            _ => no_such_function(name, &args),
        };
        let positive = |number: i64, state| match number {
            1.. => Ok(number as u64),
            _ => fail(state, format!("argument of {name} must be greater than zero")),
        };
        let (function, values) = match (name, &args[..]) {
            ("row_number", []) => return plain(WindowFunction::RowNumber, Type::BigInt),
            ("rank", []) => return plain(WindowFunction::Rank, Type::BigInt),
            ("dense_rank", []) => return plain(WindowFunction::DenseRank, Type::BigInt),
            ("percent_rank", []) => return plain(WindowFunction::PercentRank, Type::Double),
            ("cume_dist", []) => return plain(WindowFunction::CumeDist, Type::Double),
            ("ntile", [buckets]) => {
                let buckets = number(buckets)?.map(|buckets| positive(buckets, SqlState::INVALID_NTILE)).transpose()?;
                return Ok((buckets.map(WindowFunction::Ntile), Vec::new(), Type::Integer));
            }
            ("first_value", [value]) => (Some(WindowFunction::NthValue(1)), vec![value]),
            ("last_value", [value]) => (Some(WindowFunction::LastValue), vec![value]),
            ("nth_value", [value, nth]) => {
                let nth = number(nth)?.map(|nth| positive(nth, SqlState::INVALID_NTH_VALUE)).transpose()?;
                (nth.map(WindowFunction::NthValue), vec![value])
            }
            ("lag" | "lead", [value, rest @ ..]) if rest.len() <= 2 => {
                let distance = rest.first().map_or(Ok(Some(1)), number)?;
                let shift = distance.map(|rows| WindowFunction::Shift(if name == "lag" { -rows } else { rows }));
                (shift, [value].into_iter().chain(rest.get(1)).collect())
            }
            _ => return no_such_function(name, &args),
        };
        let Ok(ty) = expression::common_type_of(values.iter().copied(), &self.environment) else {
            return no_such_function(name, &args);
        };
        // A function's result has no declared length, so a column that is made from it cuts nothing.
        let ty = if ty.is_numeric() { ty } else { ty.unmodified() };
        let values = values.into_iter().map(|value| self.cast(value.clone(), ty, Coercion::Implicit));
        Ok((function, values.collect::<Result<_>>()?, ty))
    }

    fn window_part(&mut self, name: &str, function: WindowFunction, args: Vec<Expr>, over: Over, ty: Type) -> Column {
        let same = |part: &&WindowPart| (part.function, &part.args, &part.over) == (function, &args, &over);
        let is_volatile = args.iter().any(expression::is_volatile);
        if let Some(part) = self.block().windows.iter().find(same).filter(|_| !is_volatile) {
            return part.output;
        }
        let output = match function {
            _ if !args.is_empty() => self.part_column(name, over.distinct, &args, ty),
            WindowFunction::Aggregate(_) | WindowFunction::Excluding(..) => self.builder.names.column("count(*)", ty),
            _ => self.builder.names.column(format!("{name}()"), ty),
        };
        self.block().windows.push(WindowPart { function, args, over, output });
        output
    }

    pub fn name_windows(&mut self, definitions: &[ast::NamedWindowDefinition]) -> Result<()> {
        for ast::NamedWindowDefinition(name, definition) in definitions {
            let (name, ast::NamedWindowExpr::WindowSpec(spec)) = (identifier(name), definition) else {
                return fail(SqlState::SYNTAX_ERROR, "a window's definition must be in parentheses");
            };
            if self.block().named_windows.iter().any(|(earlier, _)| *earlier == name) {
                return fail(SqlState::WINDOWING_ERROR, format!("window \"{name}\" is already defined"));
            }
            let spec = self.inherit(spec)?;
            self.block().named_windows.push((name, spec));
        }
        Ok(())
    }

    fn named_window(&mut self, name: &ast::Ident) -> Result<ast::WindowSpec> {
        let name = identifier(name);
        match self.block().named_windows.iter().find(|(own, _)| *own == name) {
            Some((_, spec)) => Ok(spec.clone()),
            None => fail(SqlState::UNDEFINED_OBJECT, format!("window \"{name}\" does not exist")),
        }
    }

    /// `spec`, completed from the named window that it builds on.
    fn inherit(&mut self, spec: &ast::WindowSpec) -> Result<ast::WindowSpec> {
        let (Some(name), exclusion) = split_exclusion(&spec.window_name) else { return Ok(spec.clone()) };
        let mut base = self.named_window(&name)?;
        let overrides = !spec.partition_by.is_empty() || (!spec.order_by.is_empty() && !base.order_by.is_empty());
        if overrides || base.window_frame.is_some() {
            let message = format!("cannot override the PARTITION BY, ORDER BY or frame of window \"{}\"", name.value);
            return fail(SqlState::WINDOWING_ERROR, message);
        }
        base.order_by.extend(spec.order_by.iter().cloned());
        base.window_frame = spec.window_frame.clone();
        base.window_name = spec.window_name.clone().filter(|_| exclusion != Exclusion::NoOthers);
        Ok(base)
    }

    fn over(&mut self, over: &ast::WindowType) -> Result<Over> {
        let ast::WindowSpec { window_name, partition_by, order_by, window_frame } = match over {
            ast::WindowType::NamedWindow(name) => self.named_window(name)?,
            ast::WindowType::WindowSpec(spec) => self.inherit(spec)?,
        };
        let partition = partition_by.iter().map(|key| self.window_key(key)).collect::<Result<_>>()?;
        let order = order_by.iter().map(|key| Order::new(self.window_key(&key.expr)?, key));
        let mut order = order.collect::<Result<Vec<_>>>()?;
        let ast::WindowFrame { units, start_bound, end_bound } = window_frame.unwrap_or_default();
        let end_bound = end_bound.unwrap_or(WindowFrameBound::CurrentRow);
        let place = |bound: &WindowFrameBound| match bound {
            WindowFrameBound::Preceding(None) => -2,
            WindowFrameBound::Preceding(Some(_)) => -1,
            WindowFrameBound::CurrentRow => 0,
            WindowFrameBound::Following(Some(_)) => 1,
            WindowFrameBound::Following(None) => 2,
        };
        if place(&start_bound) == 2 || place(&end_bound) == -2 || place(&start_bound) > place(&end_bound) {
            return fail(SqlState::WINDOWING_ERROR, format!("a frame cannot run from {start_bound} to {end_bound}"));
        }
        if units == WindowFrameUnits::Groups && order.is_empty() {
            return fail(SqlState::WINDOWING_ERROR, "GROUPS mode requires an ORDER BY clause");
        }
        let ends = [self.frame_end(units, &start_bound, &mut order)?, self.frame_end(units, &end_bound, &mut order)?];
        let (_, exclusion) = split_exclusion(&window_name);
        if exclusion != Exclusion::NoOthers {
            self.require_version_9("EXCLUDE in a window frame")?;
        }
        Ok(Over { partition, order, ends, exclusion, distinct: false })
    }

    /// Drawn anew for each call, a volatile key would give the sum and the count of one average different orders.
    fn window_key(&mut self, key: &ast::Expr) -> Result<Expr> {
        let key = unnested(key);
        if let Some((_, bound)) = self.block().window_keys.iter().find(|(earlier, _)| earlier == key) {
            return Ok(bound.clone());
        }
        let mut bound = self.expr(key)?;
        if expression::is_volatile(&bound) {
            bound = self.once(bound);
        }
        if !self.placeholders(&bound).is_empty() {
            self.block().window_keys.push((key.clone(), bound.clone()));
        }
        Ok(bound)
    }

    /// As in PostgreSQL, a window's volatile key has the values of the first output, and of the sort keys, that repeat it.
    pub fn reuse_window_keys(&mut self, outputs: &mut [(String, Expr)], order: &mut [Order], distinct_on: &mut [Expr]) {
        for (_, key) in std::mem::take(&mut self.block().window_keys) {
            let written = self.original(&key);
            let output = outputs.iter_mut().map(|(_, expr)| expr).find(|expr| *expr == written);
            let keys = order.iter_mut().map(|key| &mut key.expr).chain(&mut *distinct_on);
            keys.filter(|expr| *expr == written).chain(output).for_each(|expr| *expr = key.clone());
        }
    }

    fn frame_end(&mut self, units: WindowFrameUnits, bound: &WindowFrameBound, order: &mut [Order]) -> Result<End> {
        let counted =
            |steps| End::Fixed(if units == WindowFrameUnits::Rows { Bound::Rows(steps) } else { Bound::Groups(steps) });
        let (distance, preceding) = match bound {
            WindowFrameBound::CurrentRow => return Ok(counted(0)),
            WindowFrameBound::Preceding(Some(distance)) => (self.expr(distance)?, true),
            WindowFrameBound::Following(Some(distance)) => (self.expr(distance)?, false),
            _ => return Ok(End::Fixed(Bound::Unbounded)),
        };
        let read = self.reads(&distance);
        if read.into_iter().any(|column| self.block().scope.has(column)) {
            return fail(SqlState::INVALID_COLUMN_REFERENCE, format!("argument of {units} must not contain variables"));
        }
        if units == WindowFrameUnits::Range {
            return self.range_end(distance, preceding, order);
        }
        let steps = self.constant_integer(distance, &units.to_string())?;
        check_distance(steps.map(|steps| steps < 0))?;
        Ok(counted(steps.map_or(0, |steps| if preceding { -steps } else { steps })))
    }

    fn range_end(&mut self, mut distance: Expr, preceding: bool, order: &mut [Order]) -> Result<End> {
        use Type::*;
        let [key] = order else {
            let message = "RANGE with offset PRECEDING/FOLLOWING requires exactly one ORDER BY column";
            return fail(SqlState::WINDOWING_ERROR, message);
        };
        key.expr = self.once(key.expr.clone());
        // Integers are widened, so that a limit beyond the key's own range is no overflow.
        let (key_type, distance_type) = match (key.expr.ty().unrounded(), distance.ty().unrounded()) {
            (SmallInt | Integer, SmallInt | Integer | Unknown) => (BigInt, BigInt),
            (SmallInt | Integer | BigInt, SmallInt | Integer | BigInt | Unknown) => (Type::numeric(19, 0), BigInt),
            (key @ (Numeric(_) | LongNumeric), given @ (SmallInt | Integer | BigInt | Numeric(_) | LongNumeric)) => {
                (key, given)
            }
            (key @ (Numeric(_) | LongNumeric), Unknown) => (key, Type::LongNumeric),
            (Real | Double, SmallInt | Integer | BigInt | Numeric(_) | LongNumeric | Real | Double | Unknown) => {
                (Double, Double)
            }
            (key @ (Date | Timestamp | TimestampTz | Interval), Interval | Unknown) => (key, Interval),
            // A frame does not wrap around midnight, and heeds only the hours of its offset.
            (Time, Interval | Unknown) => {
                let whole = self.cast(distance, Interval, Coercion::Implicit)?;
                let days = self.call("date_trunc", vec![quoted("day"), whole.clone()])?;
                distance = self.call("-", vec![whole, days])?;
                (Interval, Interval)
            }
            (key, given) => return Err(Error::unsupported(format!("RANGE over {key} with an offset of type {given}"))),
        };
        let distance = self.cast(distance, distance_type, Coercion::Implicit)?;
        let zero = self.cast(quoted("0"), distance.ty(), Coercion::Implicit)?;
        match self.constant(distance.clone().compare(Comparison::Less, zero), "an argument of RANGE")? {
            Value::Boolean(negative) => check_distance(Some(negative))?,
            _ => check_distance((self.parameters.describing() || self.is_outlining).then_some(false))?,
        }
        if let (Double, Value::Float(Float(distance))) =
            (distance_type, self.constant(distance.clone(), "an argument of RANGE")?)
        {
            check_distance(Some(distance.is_nan()))?;
            // From an infinite key, it would lead to NaN.
            refuse(&[(distance.is_infinite(), "an infinite offset in a RANGE frame")])?;
        }
        let value = self.cast(key.expr.clone(), key_type, Coercion::Implicit)?;
        let limit = self.call(if preceding == key.descending { "+" } else { "-" }, vec![value.clone(), distance])?;
        Ok(End::Range { key: self.cast(value, limit.ty(), Coercion::Implicit)?, limit })
    }

    /// Adds `parts` to `plan`, with one operator for all that are partitioned and ordered alike.
    pub fn add_windows(&mut self, plan: &mut Logical, mut parts: Vec<WindowPart>, arrival: &RowOrder) -> Result<()> {
        let exprs = parts.iter_mut().flat_map(|part| part.exprs_mut().map(|expr| expr.clone())).collect();
        let mut columns = self.compute(plan, exprs)?.into_iter();
        let mut next = || columns.next().expect("each expression has its column");
        let mut windows: Vec<Window> = Vec::new();
        let distinct = parts.iter().filter(|part| part.over.distinct).map(|part| part.output).collect_vec();
        for WindowPart { function, args, over, output } in parts {
            let partition = tree::unique(over.partition.iter().map(|_| next()).collect());
            let order = over.order.iter().map(|key| key.on(next())).collect_vec();
            let args = args.iter().map(|_| next()).collect();
            let [start, end] = over.ends.map(|end| match end {
                End::Fixed(bound) => bound,
                End::Range { .. } => Bound::Range { key: next(), limit: next() },
            });
            let call = WindowCall { function, args, frame: Frame { start, end }, output };
            match windows.iter_mut().find(|window| window.partition == partition && window.order == order) {
                Some(window) => window.calls.push(call),
                None => windows.push(Window { partition, peer_keys: order.len(), order, calls: vec![call] }),
            }
        }
        // Those with one partitioning stay together, and those with none, which need all rows on one node, go last.
        windows.sort_by_key(|window| std::cmp::Reverse(window.partition.iter().map(|key| key.id).collect_vec()));
        for mut window in windows {
            if window.calls.iter().any(tells_peers_apart) {
                window.order = arrival.breaking_ties_of(&window.order);
            }
            self.builder.drop_repeats_in_frames(plan, &mut window, &distinct);
            *plan = Logical::Window { input: Box::new(tree::take(plan)), window };
        }
        Ok(())
    }
}

/// `function`, or its form for when not every row counts.
fn picking(function: WindowFunction, exclusion: Exclusion, ignores_nulls: bool) -> WindowFunction {
    let pick = match function {
        _ if exclusion == Exclusion::NoOthers && !ignores_nulls => return function,
        WindowFunction::Shift(rows) if ignores_nulls => Pick::Shift(rows),
        WindowFunction::NthValue(nth) => Pick::Nth(nth),
        WindowFunction::LastValue => Pick::Last,
        _ => return function,
    };
    WindowFunction::Picking { pick, exclusion, ignores_nulls }
}

/// Whether its result depends on the order of rows that the window's ORDER BY leaves open.
fn tells_peers_apart(WindowCall { function, frame, output, .. }: &WindowCall) -> bool {
    match function {
        WindowFunction::Rank | WindowFunction::DenseRank | WindowFunction::PercentRank | WindowFunction::CumeDist => {
            false
        }
        WindowFunction::Aggregate(Aggregate::Sum) if matches!(output.ty, Type::Real | Type::Double) => true,
        WindowFunction::Aggregate(function) if *function != Aggregate::StringAgg => {
            [frame.start, frame.end].iter().any(|end| matches!(end, Bound::Rows(_)))
        }
        _ => true,
    }
}

/// `negative` is `None` for a NULL distance.
fn check_distance(negative: Option<bool>) -> Result<()> {
    match negative {
        None => fail(SqlState::NULL_VALUE_NOT_ALLOWED, "frame offset must not be null"),
        Some(true) => fail(SqlState::INVALID_FRAME_OFFSET, "frame offset must not be negative"),
        Some(false) => Ok(()),
    }
}
