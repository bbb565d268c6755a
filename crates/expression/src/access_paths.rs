//! How a join can find the pairs that may pass its condition, without trying them all.
//!
//! The condition is weakened to the comparisons that an index can answer, and written as an OR of ANDs. Each AND is an
//! *access path*. Every pair that passes the condition lies on some path. The converse need not hold, since the join
//! tests the whole condition on each pair that it finds.

use model::{Column, Comparison, Expr, Float, Function, OnError, Type, Value};

use crate::{Environment, builtins, call, can_swell, is_volatile};

/// Each path has an index of its own. An OR that would make more is only tested, and not searched.
const MOST_PATHS: usize = 24;

/// A path is made from no more conditions than this, which bounds the work of comparing and compiling them.
const MOST_CONDITIONS: usize = 32;

/// A difference of floats is rounded, by less than this part of it even in a `real`.
const ROUNDING_SLACK: f64 = 1.0 / (1 << 20) as f64;

const DAY_NANOS: i64 = 86_400_000_000_000;

/// Conditions that all hold for each pair on the path.
#[derive(Clone, Debug, Default)]
pub struct AccessPath {
    /// `Equal` or `NotDistinct`.
    pub keys: Vec<Link>,
    /// `Less`, `LessOrEqual`, `Greater` or `GreaterOrEqual`.
    pub bounds: Vec<Link>,
    pub build_filters: Vec<Expr>,
    pub probe_filters: Vec<Expr>,
    /// Those of all these that come from an OR. A pair on several paths belongs to the first whose `arm` it passes.
    pub arm: Vec<Expr>,
}

/// A comparison of a value of the build row with one of the probe row.
#[derive(Clone, Debug, PartialEq)]
pub struct Link {
    pub build: Expr,
    pub comparison: Comparison,
    pub probe: Expr,
}

/// There are none if no index would help.
pub fn access_paths(condition: &Expr, is_build: &dyn Fn(Column) -> bool) -> Vec<AccessPath> {
    let arms = Sides(is_build).arms(condition);
    if !arms.iter().flatten().any(|atom| matches!(atom, Atom::Link(_))) {
        return Vec::new();
    }
    let path = |atoms: &Vec<Atom>| {
        let mut path = AccessPath::default();
        for atom in atoms {
            if !arms.iter().all(|arm| arm.contains(atom)) {
                path.arm.push(atom.condition());
            }
            match atom.clone() {
                Atom::Link(link) if link.is_equality() => path.keys.push(link),
                Atom::Link(link) => path.bounds.push(link),
                Atom::OfBuild(filter) => path.build_filters.push(filter),
                Atom::OfProbe(filter) => path.probe_filters.push(filter),
            }
        }
        path
    };
    arms.iter().map(path).collect()
}

impl Link {
    fn is_equality(&self) -> bool {
        matches!(self.comparison, Comparison::Equal | Comparison::NotDistinct)
    }

    /// Whether the build row's value must be above the probe row's.
    pub fn is_lower_bound(&self) -> bool {
        matches!(self.comparison, Comparison::Greater | Comparison::GreaterOrEqual)
    }
}

#[derive(Clone, PartialEq)]
enum Atom {
    Link(Link),
    OfBuild(Expr),
    OfProbe(Expr),
}

impl Atom {
    fn condition(&self) -> Expr {
        match self.clone() {
            Self::Link(Link { build, comparison, probe }) => build.compare(comparison, probe),
            Self::OfBuild(filter) | Self::OfProbe(filter) => filter,
        }
    }
}

/// An OR of ANDs.
type Arms = Vec<Vec<Atom>>;

fn always() -> Arms {
    vec![Vec::new()]
}

/// Tells the build side's columns from the probe side's.
struct Sides<'a>(&'a dyn Fn(Column) -> bool);

impl Sides<'_> {
    /// Something that is true wherever `condition` is.
    fn arms(&self, condition: &Expr) -> Arms {
        match self.is_of_build(condition) {
            Some(true) => return vec![vec![Atom::OfBuild(condition.clone())]],
            Some(false) => return vec![vec![Atom::OfProbe(condition.clone())]],
            None => {}
        }
        let Expr::Call { function, args, .. } = condition else { return always() };
        match (function, &args[..]) {
            (Function::And | Function::Later | Function::Tried(OnError::Restart | OnError::Raise), _) => {
                args.iter().map(|arg| self.arms(arg)).fold(always(), both)
            }
            (Function::Or, _) => self.either(args),
            (Function::Coalesce, [test, otherwise]) if *otherwise == Expr::FALSE => self.arms(test),
            // NOT IN and ALL ask whether a comparison is not false. It is NULL only if one of its sides is.
            (Function::Coalesce, [test @ Expr::Call { function: Function::Compare(_), args, .. }, _]) => {
                let nulls = args.iter().map(|arg| Expr::call(Function::IsNull, [arg.clone()], Type::Boolean));
                self.either(&Vec::from_iter([test.clone()].into_iter().chain(nulls)))
            }
            (&Function::Compare(comparison), [left, right]) => {
                let solved = [solve(left, comparison, right), solve(right, comparison.mirrored(), left)].concat();
                vec![solved.iter().chain([condition]).filter_map(|it| self.link(it)).map(Atom::Link).collect()]
            }
            _ => always(),
        }
    }

    fn either(&self, conditions: &[Expr]) -> Arms {
        let arms: Arms = conditions.iter().flat_map(|it| self.arms(it)).take(MOST_PATHS + 1).collect();
        if arms.len() > MOST_PATHS || arms.iter().any(Vec::is_empty) { always() } else { arms }
    }

    fn link(&self, condition: &Expr) -> Option<Link> {
        let Expr::Call { function: Function::Compare(comparison), args, .. } = condition else { return None };
        let (build, comparison, probe) = match (self.is_of_build(&args[0])?, self.is_of_build(&args[1])?) {
            (true, false) => (&args[0], *comparison, &args[1]),
            (false, true) => (&args[1], comparison.mirrored(), &args[0]),
            _ => return None,
        };
        let is_usable = comparison != Comparison::NotEqual && build.ty().arrow() == probe.ty().arrow();
        is_usable.then(|| Link { build: build.clone(), comparison, probe: probe.clone() })
    }

    /// None unless it may be computed once for each row of one side. A volatile value must be computed for each pair.
    fn is_of_build(&self, expr: &Expr) -> Option<bool> {
        let mut sides = expr.columns().into_iter().map(self.0);
        let first = sides.next()?;
        (sides.all(|side| side == first) && !is_volatile(expr) && !can_swell(expr)).then_some(first)
    }
}

/// Leaves out `more` if the result would be too large, which only makes it weaker.
fn both(arms: Arms, more: Arms) -> Arms {
    let mut all = Arms::new();
    for arm in &arms {
        let lacking = |other: &Vec<Atom>| Vec::from_iter(other.iter().filter(|atom| !arm.contains(atom)).cloned());
        let additions: Arms = more.iter().map(lacking).collect();
        if additions.iter().any(|added| added.is_empty() || arm.len() + added.len() > MOST_CONDITIONS) {
            all.push(arm.clone());
        } else {
            all.extend(additions.into_iter().map(|added| [arm.clone(), added].concat()));
        }
    }
    if all.len() > MOST_PATHS { arms } else { all }
}

/// What `a - b < 5` and `abs(a - b) < 5` say of `a` and `b` themselves, such as `a <= b + 5`.
fn solve(subject: &Expr, comparison: Comparison, limit: &Expr) -> Vec<Expr> {
    let (Expr::Call { function, args, ty }, Expr::Literal(..)) = (subject, limit) else { return Vec::new() };
    let name = match function {
        Function::Cast if args[0].ty().widens_to(*ty) => return solve(&args[0], comparison, limit),
        Function::Tried(OnError::Restart | OnError::Raise) => return solve(&args[0], comparison, limit),
        Function::Subtract => "-",
        Function::Builtin(id) => builtins::get(*id).name(),
        _ => return Vec::new(),
    };
    let sign = match comparison {
        Comparison::Less | Comparison::LessOrEqual | Comparison::Equal => "<=",
        Comparison::Greater | Comparison::GreaterOrEqual => ">=",
        _ => return Vec::new(),
    };
    let solved = match (name, &args[..]) {
        ("-", [a, b]) if comparison == Comparison::Equal => {
            vec![shifted(a, "<=", b, limit), shifted(a, ">=", b, limit)]
        }
        ("-", [a, b]) => vec![shifted(a, sign, b, limit)],
        ("abs", [Expr::Call { function: Function::Tried(_), args, .. }]) => {
            return solve(&Expr::call(*function, args.clone(), *ty), comparison, limit);
        }
        ("abs", [difference @ Expr::Call { function, args, ty }]) if sign == "<=" && args.len() == 2 => {
            let opposite = Expr::call(*function, [args[1].clone(), args[0].clone()], *ty);
            return [difference, &opposite].map(|it| solve(it, Comparison::LessOrEqual, limit)).concat();
        }
        _ => Vec::new(),
    };
    solved.into_iter().flatten().collect()
}

/// `a <= b + limit` or `a >= b + limit`, if that follows from the same comparison of `a - b` with `limit`.
fn shifted(a: &Expr, sign: &str, b: &Expr, limit: &Expr) -> Option<Expr> {
    let Expr::Literal(value, _) = limit else { return None };
    let is_exact = |ty: Type| ty.is_numeric() || matches!(ty, Type::SmallInt | Type::Integer | Type::BigInt);
    let limit = match (a.ty().unrounded(), b.ty().unrounded(), value) {
        (a, b, _) if is_exact(a) && is_exact(b) => limit.clone(),
        (Type::Date, Type::Date, _) => limit.clone(),
        // A day of a difference has 24 hours, but a day that is added may have 23.
        (
            Type::Timestamp | Type::TimestampTz,
            Type::Timestamp | Type::TimestampTz,
            &Value::Interval { months, days, nanos },
        ) => {
            let nanos = (i64::from(months) * 30 + i64::from(days)).checked_mul(DAY_NANOS)?.checked_add(nanos)?;
            Expr::Literal(Value::Interval { months: 0, days: 0, nanos }, Type::Interval)
        }
        // A difference that is NaN is above every limit, so only an upper limit says anything.
        (Type::Real | Type::Double, _, &Value::Float(Float(limit))) if sign == "<=" && limit.is_finite() => {
            let widened = Some(limit + limit.abs() * ROUNDING_SLACK).filter(|it| it.is_finite())?;
            Expr::Literal(Value::Float(Float(widened)), Type::Double)
        }
        _ => return None,
    };
    let environment = Environment::default();
    call(sign, vec![a.clone(), call("+", vec![b.clone(), limit], &environment).ok()?], &environment).ok()
}
