//! Joins that are searched and not only hashed: ranges, as-of lookups, ORs of equalities, and IN with NULLs.
//!
//! Each is put together from templates over two derived tables, `a` and `b`. Both have a key `k` of a few values, the
//! values `x` and `y` of one kind, and two small integers `i` and `j`. All may be NULL, and all repeat. So ranges are
//! often empty or inverted, and orders have ties.

use itertools::Itertools;

use super::{Generator, MAX_PAIRS, Relation};
use crate::values::Kind;

/// Of each side. `{p}` is `x` or `i`, and `{q}` is the other column of that kind.
const BOUNDS: &[&str] = &[
    "a.{p} BETWEEN b.{p} AND b.{q}",
    "b.{p} BETWEEN a.{p} AND a.{q}",
    "a.{p} NOT BETWEEN b.{p} AND b.{q}",
    "b.{p} {<} a.{p} AND a.{p} {<} b.{q}",
    "a.{p} {<} b.{q} AND b.{p} {<} a.{q}",
    "b.{p} {<} a.{p} AND (b.{q} IS NULL OR a.{p} {<} b.{q})",
    "b.{p} {<} a.{p} AND a.{p} {<} coalesce(b.{q}, b.{p})",
    "a.x {<>} b.x AND a.i {<>} b.i",
    "a.x {<>} b.y AND a.i {<>} b.j AND a.j {<>} b.j",
    "a.i BETWEEN b.i - 2 AND b.i + b.j % 4",
    "b.j <> 0 AND a.i {<>} CASE WHEN b.j <> 0 THEN 60 / b.j END",
    "abs(a.i - b.i) {<} 3",
    "a.i - b.j BETWEEN -1 AND 2",
    "b.i - a.i = 1",
    "abs(a.i / 4.0 - b.j / 2.0) {<} 0.5",
    "abs(a.i::real / 10::real - b.i::real / 10::real) {<} 0.1",
    "abs(coalesce(a.i * 0.1::float8, 'NaN') - coalesce(b.i * 0.1::float8, 'Infinity')) {<} 0.2",
    "coalesce(a.i * 0.1::float8, '-Infinity') - coalesce(b.i * 0.1::float8, 'NaN') {<>} 0.3",
    "(date '2000-02-20' + a.i) - (date '2000-02-20' + b.i) BETWEEN 0 AND 3",
    "to_timestamp(a.i * 43200) - to_timestamp(b.j * 86400) BETWEEN interval '-1 day' AND interval '1 mon -28 days'",
    "a.{p} {<>} b.{p}",
    "(a.{p} {<>} b.{q}) IS NOT FALSE",
];

const EQUALITIES: &[&str] = &[
    "a.{p} = b.{p} OR a.{q} = b.{p}",
    "a.x = b.x OR a.i = b.j OR a.j = b.i",
    "a.x = b.y AND a.y = b.x OR a.x = b.x AND a.y = b.y",
    "a.{p} = b.{p} OR (a.{p} IS NULL AND b.{p} IS NULL)",
    "(b.{q} IS NULL AND a.{p} IS NULL) OR b.{q} = a.{p}",
    "a.{p} = b.{p} OR (a.{p} IS NULL AND b.{q} IS NULL)",
    "a.{p} = b.{p} OR b.{p} IS NULL",
    "a.{p} IS NOT DISTINCT FROM b.{q} OR a.j = b.j AND a.i <> b.i",
    "a.x = b.x AND a.j > 5 OR a.i = b.i AND b.j < 9",
    "a.i = b.j OR a.j BETWEEN b.i AND b.i + 1",
];

const JOINS: &[&str] = &[
    "SELECT a.k, b.k, count(*), sum(a.i), sum(b.j), sum(a.j * b.i), count(a.x), count(b.y) FROM a {join} b ON {on} GROUP BY 1, 2",
    "SELECT count(*), count(a.i), count(b.i), sum(a.j * b.j) FROM a FULL JOIN b ON a.k = b.k AND {on}",
    "SELECT a.i, count(*) FROM a WHERE {not} EXISTS (SELECT FROM b WHERE {on}) GROUP BY 1",
    "SELECT b.j, EXISTS (SELECT FROM a WHERE {on}), count(*) FROM b GROUP BY 1, 2",
    "SELECT count(DISTINCT i), count(DISTINCT x), sum(DISTINCT j), count(DISTINCT y), count(*), avg(i) FROM {side}",
    "SELECT k, count(DISTINCT i), max(DISTINCT i), count(DISTINCT x) FILTER (WHERE j > 3), avg(DISTINCT j) FROM {side} GROUP BY k",
    "SELECT a.k, b.k, a.i % 2, b.i % 2, a.j % 2, b.j % 2, a.j / 9, grouping(a.k, b.k, a.j % 2, a.j / 9), count(*), avg(b.j) \
     FROM a JOIN b ON {on} GROUP BY ROLLUP (1, 2, 3, 4, 5, 6, 7)",
    "SELECT DISTINCT a.i, a.k FROM a JOIN b ON {on}",
    "SELECT c.i, count(*) FROM a c WHERE c.j {not} IN (SELECT b.j FROM a JOIN b ON {on}) GROUP BY 1",
];

const MEMBERSHIPS: &[&str] = &[
    "(a.x, a.i) {not} IN (SELECT b.x, b.i FROM b)",
    "(a.k, a.i, a.y) {not} IN (SELECT b.k, b.i, b.y FROM b WHERE b.i IS NOT NULL)",
    "(a.k, a.i, a.j, a.x) {not} IN (SELECT b.k, b.j, b.i, b.x FROM b WHERE b.j > 2)",
    "(a.i, a.j) {not} IN (SELECT b.j, b.i FROM b WHERE b.k = a.k)",
    "a.{p} {not} IN (SELECT b.{p} FROM b WHERE b.k = a.k)",
    "a.{p} {not} IN (SELECT b.{q} FROM b WHERE b.j {<>} a.j)",
    "a.{p} {<>} ALL (SELECT b.{p} FROM b WHERE b.k = a.k AND b.j < 4)",
    "a.{p} {<>} ANY (SELECT b.{p} FROM b WHERE b.k = a.k)",
];

/// Which of some tied rows is taken never shows.
const AS_OF: &[&str] = &[
    "SELECT a.i, l.j FROM a LEFT JOIN LATERAL (SELECT b.j FROM b WHERE {on} ORDER BY b.{p}{dir}, b.j LIMIT {n}) l ON true",
    "SELECT a.j, l.v FROM a, LATERAL (SELECT b.{p} AS v FROM b WHERE {on} ORDER BY 1{dir} LIMIT {n} OFFSET {n} - 1) l",
    "SELECT a.j, (SELECT b.{p} FROM b WHERE {on} ORDER BY 1{dir} LIMIT 1) FROM a",
    "SELECT a.j, (SELECT {extreme}(b.i) FROM b WHERE {on}) FROM a",
    "SELECT a.j, count(*), sum(c.j) FROM a {join} b c ON c.k = a.k AND c.i = (SELECT {extreme}(b.i) FROM b WHERE {on}) GROUP BY 1",
    "SELECT a.j, count(*) FROM b c, a WHERE c.k = a.k AND a.j > 3 AND c.j = 1 AND \
     (SELECT b.i FROM b WHERE b.k = c.k AND {on} ORDER BY 1{dir} LIMIT 1) = c.i GROUP BY 1",
    "SELECT a.j, count(*), sum(b.j) FROM a {join} b ON b.k = a.k AND b.{p} {<} a.{p} \
     WHERE NOT EXISTS (SELECT FROM b c WHERE c.k = {side}.k AND c.{p} {<} a.{p} AND b.{p} < c.{p}) GROUP BY 1",
    "SELECT a.j, count(*), sum(b.j) FROM b {join} a ON a.{p} < b.{p} \
     WHERE NOT EXISTS (SELECT FROM b c WHERE c.{p} > a.{p} AND c.{q} {<>} b.{q}) GROUP BY 1",
    "SELECT a.j, a.k, {extreme}(b.i) FROM a {join} b ON {on} GROUP BY 1, 2",
    "SELECT a.j, b.k, {extreme}(b.i), {extreme}(b.i) FROM b {join} a ON {on} GROUP BY 1, 2",
    "SELECT DISTINCT ON (a.i, a.k) a.i, a.k, b.j FROM a {join} b ON {on} ORDER BY a.i, a.k, b.{p}{dir}, b.j",
    "SELECT i, r, count(*), sum(j) FROM (SELECT a.i, b.j, {rank}() OVER (PARTITION BY a.i ORDER BY b.{p}{dir}, b.j) r \
     FROM a {join} b ON {on}) q WHERE r {top} GROUP BY 1, 2",
    "SELECT j, r, count(*) FROM (SELECT a.j, {rank}() OVER (PARTITION BY a.j, n ORDER BY a.k, b.{p}{dir}) r \
     FROM a {join} b ON {on} {join} generate_series(0, 2) n ON n >= {side}.k) q WHERE r {top} GROUP BY 1, 2",
    "SELECT i, n, count(*) FROM (SELECT a.i, {rank}() OVER w r, count(*) OVER (w ROWS BETWEEN UNBOUNDED PRECEDING AND \
     UNBOUNDED FOLLOWING) n FROM a JOIN b ON {on} WINDOW w AS (PARTITION BY a.i ORDER BY b.{p})) q WHERE r = 1 GROUP BY 1, 2",
    "SELECT k, r, count(*), sum(j) FROM (SELECT k, j, {rank}() OVER (PARTITION BY k ORDER BY {p}{dir}, j{dir}) r \
     FROM {side}) q WHERE r {top} GROUP BY 1, 2",
];

impl Generator<'_> {
    pub fn search_query(&self) -> Option<String> {
        let tables = self.relations.iter().filter(|it| !it.is_view()).collect_vec();
        let pairs = tables.iter().cartesian_product(&tables).filter(|(a, b)| a.rows * b.rows <= 100.0 * MAX_PAIRS);
        let pairs = Some(pairs.collect_vec()).filter(|pairs| !pairs.is_empty())?;
        // Only long chains are searched.
        let (a, b) = (0..4).map(|_| self.dice.pick(&pairs)).max_by_key(|(a, b)| a.rows.min(b.rows) as u64)?;
        let kind = self.column(&a.columns, |it| b.columns.iter().any(|other| other.kind == it.kind))?.kind;
        let sides = format!("a AS NOT MATERIALIZED ({}), b AS {{held}} ({})", self.side(a, kind)?, self.side(b, kind)?);

        let condition = || format!("({})", self.dice.pick(if self.dice.chance(60) { BOUNDS } else { EQUALITIES }));
        let (query, first) = match self.dice.weighted(&[(50, "join"), (35, "as of"), (15, "in")]) {
            "join" => (self.dice.pick(JOINS).into(), condition()),
            "as of" => (self.dice.pick(AS_OF).into(), "b.{p} {<>} a.{p}".into()),
            _ => {
                let user = ["SELECT a.i, a.j, @ FROM a", "SELECT a.i, a.j FROM a WHERE @"];
                (self.dice.pick(&user).replace('@', self.dice.pick(MEMBERSHIPS)), String::new())
            }
        };
        let key = self.dice.maybe(50, || self.dice.pick(&["a.k = b.k", "a.k IS NOT DISTINCT FROM b.k"]).into());
        let on = key.into_iter().chain([first]).chain(self.dice.maybe(25, condition)).join(" AND ");
        let [p, q] = self.dice.pick(&[["x", "y"], ["x", "y"], ["i", "j"]]);
        let mut sql = format!("WITH {sides} {query}").replace("{on}", &on).replace("{p}", p).replace("{q}", q);
        for (name, choices) in [
            ("{<}", &["<", "<="][..]),
            ("{<>}", &["<", "<=", ">", ">="]),
            ("{join}", &["JOIN", "JOIN", "LEFT JOIN", "RIGHT JOIN"]),
            ("{not}", &["", "NOT"]),
            ("{held}", &["", "NOT MATERIALIZED", "MATERIALIZED"]),
            ("{dir}", &["", " DESC", " NULLS FIRST", " DESC NULLS LAST"]),
            ("{n}", &["1", "1", "2", "5"]),
            ("{extreme}", &["min", "max"]),
            ("{rank}", &["row_number", "rank", "dense_rank"]),
            ("{top}", &["= 1", "<= 3", "< 3", "IN (1, 4)", "> 2"]),
            ("{side}", &["a", "a", "b"]),
        ] {
            while sql.contains(name) {
                sql = sql.replacen(name, self.dice.pick(choices), 1);
            }
        }
        Some(sql)
    }

    fn side(&self, table: &Relation, kind: Kind) -> Option<String> {
        let of = |kind| self.column(&table.columns, |it| it.kind == kind).map(|it| &it.sql);
        let [k, i, j, x, y] = [of(Kind::Int)?, of(Kind::Int)?, of(Kind::Int)?, of(kind)?, of(kind)?];
        let integers = format!("({k} % 3)::int k, nullif({i} % 40, 7)::int i, nullif({j} / 2 % 23, 5)::int j");
        Some(format!("SELECT {integers}, {x} x, {y} y FROM {}", table.sql))
    }
}
