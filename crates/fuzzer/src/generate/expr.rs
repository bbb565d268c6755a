//! Values, conditions and aggregates, mostly from templates.
//!
//! In a template, `{int}` and its like stand for an expression of that kind, `{same}` for one of the template's own
//! kind, `{small}` for an integer that cannot overflow anything, and `@` for the column that the template is about.

use itertools::Itertools;

use super::{Column, Generator, Scope};
use crate::values::Kind;

const OF_ANY_KIND: &[&str] = &[
    "coalesce({same}, {same})",
    "CASE WHEN {bool} THEN {same} ELSE {same} END",
    "CASE WHEN {bool} THEN {same} END",
    "nullif({same}, {same})",
    "greatest({same}, {same})",
    "least({same}, {same})",
];

fn templates(kind: Kind) -> &'static [&'static str] {
    match kind {
        Kind::Int => &[
            "({small} + {small})",
            "({small} - 1)",
            "({int} % 3)",
            "({int} / 2)",
            "({small} * {small} % 100)",
            "abs({small})",
            "({int})::bigint",
            "length({text})",
            "cardinality({ints})",
            "({ints})[{small} % 3]",
            "({bool})::integer",
            "extract(month FROM {time})::integer",
        ],
        Kind::Numeric => &[
            "({numeric} + {numeric})",
            "({numeric} - {int})",
            "({small} * 0.25)",
            "round({numeric}, 1)",
            "(-{numeric})",
            "({int})::numeric(24,3)",
            "coalesce({numeric}, {int})",
            "(round({numeric}, 2) / 7)",
            "({small}::numeric / nullif({small}, 0))",
            "({numeric} * {small}::numeric)",
            "round({numeric}, ({small} % 4)::integer)",
        ],
        Kind::Float => &[
            "(-{float})",
            "nullif({small}, {float})",
            "({float} + 1)",
            "({int})::float8",
            "({numeric})::float8",
            "abs({float})",
            "({int})::real",
        ],
        Kind::Text => &[
            "({text} || {text})",
            "upper({text})",
            "left({text}, 1)",
            "rtrim({text})",
            "({int})::text",
            "concat({text}, {int})",
            "array_to_string({texts}, ',')",
            "({jsonb} ->> 'a')",
        ],
        Kind::Time => &[
            "({time})::date",
            "({time})::timestamp",
            "date_trunc('month', {time})",
            "(({time})::date + {small}::integer)",
            "({time} + interval '1 day')",
        ],
        Kind::Interval => &["(-{same})", "({small} * interval '1 day')"],
        Kind::TimeOfDay => &["({same} + interval '23 hours')", "({same})::time(0)", "({time})::timestamp::time"],
        Kind::Char => &["({text})::char(2)", "({text})::bpchar", "({same})::char(3)", "coalesce({same}, 'a0 ')"],
        Kind::Ints => {
            &["ARRAY[{int}, {small}]::bigint[]", "({same} || {same})", "({same})[2:]", "array_remove({same}, 1)"]
        }
        Kind::Texts => &["string_to_array({text}, '0')", "({same} || ({text})::text)", "({ints})::text[]"],
        Kind::Jsonb => &[
            "({same} -> 'a')",
            "({same} || {same})",
            "to_jsonb({ints})",
            "jsonb_build_object('a', {int}, 'b', {text})",
        ],
        Kind::Bool | Kind::Uuid | Kind::Bytes => OF_ANY_KIND,
    }
}

const FALLIBLE: &[&str] =
    &["({int} + {int})", "({int} * {int})", "({int} / {int})", "({int})::smallint", "({numeric})::integer", "(-{int})"];

/// Keep a key's values about as distinct as they were, but not where they were stored.
fn key_templates(kind: Kind) -> &'static [&'static str] {
    match kind {
        Kind::Int => &[
            "(@ % 10000 + 1)",
            "(@)::bigint",
            "(@ / 2)",
            "coalesce(@, 0)",
            "nullif(@, 1)",
            "(@ + 0)",
            "CASE WHEN @ <> 0 THEN 9999 / @ END",
        ],
        Kind::Numeric => &["(@ + 1)", "round(@)", "coalesce(@, 0)", "(@)::numeric(32,4)"],
        Kind::Float => &["(-@)", "(@)::real", "coalesce(@, 0)"],
        Kind::Text => &["rtrim(@)", "lower(@)", "coalesce(@, '')", "(@)::varchar(3)"],
        Kind::Time => &["(@)::date", "(@)::timestamptz", "(@ + interval '1 day')"],
        _ => &["coalesce(@, {same})"],
    }
}

/// `#` is where `DISTINCT` may go, and `?` where `FILTER` and `OVER` go. Some variances are of values that are large
/// beside their spread. That of floats is moved off the points where rounding would tip.
pub const AGGREGATES: &[(u64, (Kind, &str))] = &[
    (20, (Kind::Int, "count(*)?")),
    (16, (Kind::Int, "count(#{any})?")),
    (14, (Kind::Int, "(sum(#{small})?)::bigint")),
    (8, (Kind::Numeric, "(sum(#{int})? + 0.0)")),
    (8, (Kind::Numeric, "sum(#{numeric})?")),
    (6, (Kind::Numeric, "avg(#{small})?")),
    (3, (Kind::Numeric, "avg(#round({numeric} % 1000, 2))?")),
    (1, (Kind::Numeric, "var_pop(#{small} % 30)?")),
    (1, (Kind::Numeric, "stddev_samp(#1700000000000000000 + {small})?")),
    (1, (Kind::Numeric, "var_samp(#-1e25 + {small} * 0.001)?")),
    (1, (Kind::Numeric, "round((var_pop(#1e7::float8 + {small} % 30)?)::numeric + 0.000123, 1)")),
    (1, (Kind::Numeric, "round((corr(#{small} % 30, 1e7::float8 + {small} % 30)?)::numeric + 0.000123, 1)")),
    (1, (Kind::Numeric, "round((covar_samp(#{small} % 30, {small} % 30)?)::numeric + 0.000123, 2)")),
    (1, (Kind::Numeric, "round((regr_intercept(#{small} % 30, {small} % 30)?)::numeric + 0.000123, 2)")),
    (1, (Kind::Int, "regr_count(#{small}, {float})?")),
    (2, (Kind::Float, "sum(#{small}::float8 / 4)?")),
    (8, (Kind::Int, "min({int})?")),
    (6, (Kind::Int, "max({int})?")),
    (3, (Kind::Numeric, "max({numeric})?")),
    (2, (Kind::Float, "max({float})?")),
    (2, (Kind::Float, "min({float})?")),
    (4, (Kind::Text, "min({text})?")),
    (2, (Kind::Text, "max({text})?")),
    (3, (Kind::Time, "max({time})?")),
    (2, (Kind::Bool, "bool_and({bool})?")),
    (2, (Kind::Bool, "bool_or({bool})?")),
];

/// These cannot be window functions.
const ONLY_GROUPED: &[(u64, (Kind, &str))] = &[
    (3, (Kind::Int, "count(DISTINCT ({any}, {any}))?")),
    (2, (Kind::Ints, "(array_agg(DISTINCT {small}::bigint % 20)?)")),
    (1, (Kind::Jsonb, "(jsonb_agg(DISTINCT left({text}, 1))?)")),
    (2, (Kind::Float, "percentile_cont(0.5) WITHIN GROUP (ORDER BY {small})?")),
    (1, (Kind::Float, "percentile_cont(0.25) WITHIN GROUP (ORDER BY {small} DESC)?")),
    (2, (Kind::Int, "percentile_disc(0.9) WITHIN GROUP (ORDER BY {int})?")),
    (1, (Kind::Time, "percentile_disc(0.3) WITHIN GROUP (ORDER BY {time} DESC)?")),
    (1, (Kind::Text, "mode() WITHIN GROUP (ORDER BY {text})?")),
    (1, (Kind::Int, "mode() WITHIN GROUP (ORDER BY {int} DESC)?")),
];

pub const COMPARISONS: [&str; 6] = ["=", "<", "<>", ">=", "<=", ">"];

#[derive(Clone, Copy)]
enum Condition {
    Constant,
    Columns,
    Template(&'static str),
    List,
    Subquery,
}

impl Generator<'_> {
    /// An expression of at most `size` levels.
    pub fn expr(&self, scope: &Scope, kind: Kind, size: usize) -> String {
        let _part = self.dice.part();
        if size == 0 || !self.dice.chance(45) {
            return self.leaf(scope, kind);
        }
        if self.dice.chance(25) && scope.depth > 0 && self.has_room() {
            return self.scalar_subquery(scope, kind);
        }
        if kind == Kind::Bool {
            return self.condition(scope, size - 1);
        }
        let mut options = if self.dice.chance(40) { OF_ANY_KIND } else { templates(kind) };
        if self.dice.chance(50) && self.allow_errors && kind == Kind::Int {
            self.may_fail.set(true);
            options = FALLIBLE;
        }
        self.fill(self.dice.pick(options), scope, kind, size - 1)
    }

    fn leaf(&self, scope: &Scope, kind: Kind) -> String {
        let columns = if self.dice.chance(12) && !scope.outer.is_empty() { &scope.outer } else { &scope.columns };
        match (self.column(columns, |column| column.kind == kind), self.dice.chance(10)) {
            (Some(column), false) => column.sql.clone(),
            _ if kind == Kind::Bool && !scope.columns.is_empty() => self.condition(&scope.bare(), 0),
            _ => self.literal(kind),
        }
    }

    pub fn literal(&self, kind: Kind) -> String {
        let _part = self.dice.part();
        let of = self.dice.pick(&kind.types());
        let ordinary = kind.nth(self.dice.below(self.dice.pick(&[4, 12, 12, 100, 1000])));
        match (self.dice.chance(4), self.dice.maybe(10, || self.dice.pick(&of.edges()))) {
            (true, _) => format!("NULL::{}", of.name),
            (_, Some(edge)) => format!("'{edge}'::{}", of.name),
            _ if of.name == "integer" => format!("({ordinary})"),
            _ => format!("'{ordinary}'::{}", of.name),
        }
    }

    pub fn fill(&self, template: &str, scope: &Scope, same: Kind, size: usize) -> String {
        let _part = self.dice.part();
        let mut pieces = template.split('{');
        let mut sql = pieces.next().unwrap_or_default().to_string();
        for piece in pieces {
            // A template may hold the literal of an array or a document.
            let is_hole = |(name, _): &(&str, &str)| !name.is_empty() && name.bytes().all(|it| it.is_ascii_lowercase());
            let Some((hole, text)) = piece.split_once('}').filter(is_hole) else {
                sql.extend(["{", piece]);
                continue;
            };
            let expr = |kind| self.expr(scope, kind, size);
            sql += &match hole {
                "same" => expr(same),
                "small" => format!("({} % 1000)", expr(Kind::Int)),
                "any" => expr(self.some_kind(scope)),
                "int" => expr(Kind::Int),
                "numeric" => expr(Kind::Numeric),
                "float" => expr(Kind::Float),
                "text" => expr(Kind::Text),
                "time" => expr(Kind::Time),
                "ints" => expr(Kind::Ints),
                "texts" => expr(Kind::Texts),
                "jsonb" => expr(Kind::Jsonb),
                "bool" => self.condition(scope, size),
                _ => unreachable!("{hole} in {template}"),
            };
            sql += text;
        }
        sql
    }

    pub fn some_kind(&self, scope: &Scope) -> Kind {
        self.column(&scope.columns, |_| true).map_or(Kind::Int, |column| column.kind)
    }

    /// The column, or now and then an expression of it.
    pub fn key(&self, column: &Column) -> Column {
        let computed = self.dice.maybe(10, || {
            let template = self.dice.pick(key_templates(column.kind));
            self.fill(template, &Scope::default(), column.kind, 0).replace('@', &column.sql)
        });
        computed.map_or(column.clone(), |sql| Column { sql, plain: false, ..column.clone() })
    }

    pub fn condition(&self, scope: &Scope, size: usize) -> String {
        use Condition::*;
        let _part = self.dice.part();
        let nested = u64::from(size > 0);
        let form = self.dice.weighted(&[
            (22, Constant),
            (14, Columns),
            (5, List),
            (if scope.depth > 0 && self.has_room() { 40 } else { 0 }, Subquery),
            (5, Template("(@ IS NULL)")),
            (6, Template("(@ IS NOT NULL)")),
            (2, Template("(@ IS DISTINCT FROM {same})")),
            (2, Template("(@ NOT BETWEEN {same} AND {same})")),
            (2, Template("(@ BETWEEN SYMMETRIC {same} AND {same})")),
            (3, Template("(coalesce(@, {same}) = {same})")),
            (5, Template("({int} % 3 <> 1)")),
            (3, Template("({int} % 10 = 2)")),
            (2, Template("({text} LIKE 'a%')")),
            (1, Template("({text} NOT ILIKE '%B_')")),
            (1, Template("({int} = ANY (({ints})::bigint[]))")),
            (1, Template("({text} < ALL (({texts})::text[]))")),
            (1, Template("({ints} && {ints})")),
            (1, Template("jsonb_contains({jsonb}, {jsonb})")),
            (12 * nested, Template("({bool} OR {bool})")),
            (3 * nested, Template("({bool} AND {bool} OR {bool} AND {bool})")),
            (4 * nested, Template("(NOT {bool})")),
            (2 * nested, Template("({bool} IS NOT TRUE)")),
            (nested, Template("({bool} IS NULL)")),
        ]);
        let subject = self.column(&scope.columns, |_| true);
        let (subject, kind) = subject.map_or(("1".into(), Kind::Int), |it| (it.sql.clone(), it.kind));
        let comparison = self.dice.pick(&COMPARISONS);
        match form {
            Constant => format!("({subject} {comparison} {})", self.literal(self.comparable(kind))),
            Columns => format!("({subject} {comparison} {})", self.expr(scope, self.comparable(kind), size)),
            Template(template) => self.fill(&template.replace('@', &subject), scope, kind, size.saturating_sub(1)),
            List => {
                let list = self.dice.several(5, 60, || self.literal(kind)).join(", ");
                format!("({subject} {} ({list}))", self.dice.pick(&["IN", "IN", "NOT IN"]))
            }
            Subquery => self.subquery_condition(scope),
        }
    }

    pub fn comparable(&self, kind: Kind) -> Kind {
        let other = self.dice.weighted(&[(8, kind), (1, Kind::Int), (1, Kind::Numeric), (1, Kind::Float)]);
        if other.compares_with(kind) { other } else { kind }
    }

    /// An aggregate of the wanted kind if there is one, or with `over` a window function.
    pub fn aggregate(&self, scope: &Scope, wanted: Option<Kind>, over: &str) -> Column {
        let _part = self.dice.part();
        let all = [AGGREGATES, if over.is_empty() { ONLY_GROUPED } else { &[] }].concat();
        let fitting = all.iter().copied().filter(|(_, (kind, _))| Some(*kind) == wanted).collect_vec();
        let (mut kind, template) = self.dice.weighted(if fitting.is_empty() { &all } else { &fitting });
        // An aggregate of outer columns alone would belong to the outer query.
        let scope = Scope { depth: if self.dice.chance(15) { scope.depth } else { 0 }, ..scope.bare() };
        let distinct = if self.dice.chance(18) && over.is_empty() { "DISTINCT " } else { "" };
        let chooses = template == "max({numeric})?" || template == "sum(#{numeric})?" && !distinct.is_empty();
        self.chooses.set(self.chooses.get() || chooses);
        let filter = self.dice.maybe(12, || format!(" FILTER (WHERE {})", self.condition(&scope, 0)));
        let suffix = filter.unwrap_or_default() + over;
        let mut sql = self.fill(&template.replace('#', distinct).replace('?', &suffix), &scope, kind, 1);
        if self.dice.chance(3) && over.is_empty() && wanted.is_none() {
            let text = format!("left({}, 3)", self.expr(&scope.bare(), Kind::Text, 1));
            (kind, sql) = (Kind::Text, format!("md5(string_agg({distinct}{text}, ',' ORDER BY {text} DESC){suffix})"));
        }
        Column { plain: false, ..Column::new(sql, kind, self.dice.address()) }
    }
}
