//! The shapes of plans, refusals and limits. What queries answer is tested against PostgreSQL in `tests/sql`.

use expression::Environment;
use itertools::Itertools;
use model::{
    Result, Type,
    logical::{JoinKind, Logical},
};

use crate::*;

const SCHEMA: &str = "CREATE TABLE a (id integer NOT NULL, k integer, price numeric(8,2), s varchar(5));
                      CREATE TABLE b (id integer NOT NULL, k integer, y integer)";

fn bound(text: &str, parameters: Parameters) -> Result<Bound> {
    let environment = Environment::default();
    bind(&parse(text)?[0], &MemorySchema::new(SCHEMA, &environment)?, &environment, parameters)
}

fn state(text: &str) -> String {
    bound(text, Parameters::NONE).map_or_else(|error| error.state.as_str().into(), |_| "ok".into())
}

/// The joins and aggregations of a query, after those of its shared results.
fn shape(text: &str) -> String {
    fn show(plan: &Logical) -> String {
        let inputs = plan.inputs().into_iter().map(show).join(", ");
        match plan {
            Logical::Scan { source, .. } => source.name().into(),
            Logical::Shared { index, .. } => format!("#{index}"),
            Logical::Join { kind: JoinKind::Mark(_), .. } => format!("Mark({inputs})"),
            Logical::Join { kind, .. } => format!("{kind:?}({inputs})"),
            Logical::Aggregate { keys, .. } => format!("Group{}({inputs})", keys.len()),
            _ => inputs,
        }
    }
    let Statement::Query { query, .. } = bound(text, Parameters::NONE).unwrap().statement else { panic!() };
    query.shared.iter().chain([&query.root]).map(show).join("; ")
}

#[test]
fn common_subqueries_become_the_joins_that_one_would_write() {
    for (condition, expected) in [
        ("EXISTS (SELECT DISTINCT 1 FROM b WHERE b.k = a.k AND y <> a.id LIMIT 1)", "Semi(a, b)"),
        ("NOT EXISTS (SELECT * FROM b WHERE b.k = a.k)", "Anti(a, b)"),
        ("id NOT IN (SELECT id FROM b)", "Anti(a, b)"),
        ("id NOT IN (SELECT k FROM b WHERE k > 0)", "Anti(a, b)"),
        ("id NOT IN (SELECT k FROM b)", "Anti(Inner(a, Group0(b)), b)"),
        ("id = 1 OR k IN (SELECT k FROM b)", "Mark(a, b)"),
        ("k > ALL (SELECT k FROM b)", "Inner(a, Group0(b))"),
        ("price < (SELECT 0.2 * avg(y) FROM b WHERE b.k = a.k)", "Left(a, Group1(b))"),
        ("1 < (SELECT count(*) FROM b WHERE b.k < a.k)", "Left(a, Group1(Inner(Group1(a), b)))"),
    ] {
        assert_eq!(shape(&format!("SELECT id FROM a WHERE {condition}")), expected, "{condition}");
    }
}

#[test]
fn a_subquery_of_two_enclosing_queries_is_computed_only_for_the_pairs_that_occur() {
    fn reads_and_ties(plan: &Logical) -> (usize, usize) {
        let (mut reads, mut ties) = (0, 0);
        lower::tree::walk(plan, &mut |operator| match operator {
            Logical::Scan { source, .. } => reads += usize::from(source.name() == "b"),
            Logical::Filter { condition, .. } => ties += usize::from(condition.columns().len() == 2),
            _ => {}
        });
        (reads, ties)
    }
    let text =
        "SELECT 1 FROM a WHERE EXISTS (SELECT FROM b WHERE b.k = a.k AND 1 IN (SELECT a.id UNION ALL SELECT b.y))";
    let Statement::Query { query, .. } = bound(text, Parameters::NONE).unwrap().statement else { panic!() };
    // Wherever `b` is read, for its rows or for its values of `y`, it is tied to `a`.
    let counts = query.shared.iter().chain([&query.root]).map(reads_and_ties);
    assert_eq!(counts.fold((0, 0), |sum, more| (sum.0 + more.0, sum.1 + more.1)), (3, 3));
}

#[test]
fn a_with_query_is_shared_only_if_it_is_read_twice() {
    let with = "WITH t AS (SELECT k FROM b GROUP BY k), unread AS (SELECT * FROM t)";
    assert_eq!(shape(&format!("{with} SELECT * FROM t")), "Group1(b)");
    assert_eq!(shape(&format!("{with} SELECT * FROM t, t u")), "Group1(b); Inner(#0, #0)");
}

#[test]
fn one_distinct_aggregate_is_two_aggregations() {
    assert_eq!(shape("SELECT k, count(DISTINCT y), sum(id) FROM b GROUP BY k"), "Group1(Group2(b))");
}

#[test]
fn parameters_take_their_types_from_their_places() {
    let types = |text, declared| bound(text, Parameters::Declared(declared)).unwrap().parameter_types;
    let query = "SELECT $1, k + $2 FROM a WHERE $3 AND id IN ($4, 2) GROUP BY k + $2 LIMIT $5";
    assert_eq!(types(query, &[]), [Type::Text, Type::Integer, Type::Boolean, Type::Integer, Type::BigInt]);
    let insert = "INSERT INTO a VALUES ($1, $2, $3, $4)";
    let expected = [Type::SmallInt, Type::Integer, Type::LongNumeric, Type::Varchar(None)];
    assert_eq!(types(insert, &[Some(Type::SmallInt)]), expected);
    assert_eq!(state("SELECT $1"), "42P02");
}

#[test]
fn what_we_lack_is_refused() {
    for text in [
        "WITH RECURSIVE r AS (SELECT * FROM s), s AS (SELECT 1) SELECT * FROM r",
        "SELECT * FROM a FOR UPDATE SKIP LOCKED",
        "SELECT * FROM (SELECT * INTO c FROM a) t",
        "SELECT * FROM a FETCH FIRST 2 ROWS ONLY OFFSET 1",
        "SELECT * FROM a FETCH FIRST (1 + 1) ROWS ONLY",
        "SELECT * FROM a JOIN b USING (id, k) AS both_keys",
        "SELECT 1 FROM a GROUP BY GROUPING SETS ((id), GROUPING SETS (k, s))",
        "SELECT 'a'::bytea LIKE 'a'::bytea",
        "SELECT sum(DISTINCT k) OVER (ROWS 1 PRECEDING EXCLUDE TIES) FROM a",
        "SELECT percentile_cont(id) WITHIN GROUP (ORDER BY k) FROM a GROUP BY id",
        "SELECT rank(1) WITHIN GROUP (ORDER BY k) FROM a",
        "SELECT count(generate_series(1, 2))",
        "CREATE TABLE c (k integer PRIMARY KEY DEFERRABLE)",
        "CREATE TABLE c (k integer UNIQUE) DISTRIBUTED RANDOMLY",
        "CREATE MATERIALIZED VIEW pg_temp.c AS SELECT 1",
        "INSERT INTO a VALUES (1) ON CONFLICT (abs(k)) DO NOTHING",
        "COPY a FROM STDIN WHERE k > 1",
    ] {
        assert_eq!(state(text), "0A000", "{text}");
    }
    assert_eq!(state("DELETE FROM a USING (SELECT k FROM b) AS c WHERE a.k = c.k"), "ok");
}

#[test]
fn runaway_statements_are_errors_and_long_ones_are_not() {
    let nest = |open: &str, close: &str, times| format!("SELECT {}1{}", open.repeat(times), close.repeat(times));
    let doubling = (1..60).map(|n| format!(", t{n} AS (SELECT * FROM t{0} UNION ALL SELECT * FROM t{0})", n - 1));
    for text in [
        nest("(", ")", 50_000),
        nest("(SELECT ", ")", 10_000),
        nest("", "+1", 100_000),
        nest("", "::int", 40_000),
        nest("- ", "", 100_000),
        nest("", " UNION SELECT 1", 10_000),
        format!("SELECT 1 FROM a{}", " JOIN a".repeat(30_000)),
        format!("SELECT 1 FROM {}", (0..2000).map(|n| format!("a t{n}")).join(", ")),
        format!("SELECT (WITH t0 AS (SELECT a.k){} SELECT count(*) FROM t59) FROM a", doubling.format("")),
    ] {
        assert_eq!(state(&text), "54001", "{}", &text[..60]);
    }
    assert_eq!(state(&format!("SELECT 1 FROM a WHERE k = 0{}", " OR k > 1".repeat(10_000))), "ok");
    assert_eq!(state(&format!("SELECT {}k > 0{} FROM a", "(".repeat(60), ") BETWEEN false AND true".repeat(60))), "ok");
}

#[test]
fn a_long_insert_becomes_plain_values() {
    let rows = (0..30_000).map(|n| format!("({n}, NULL, 1.5, '),(;')")).join(", ");
    let insert = bound(&format!("INSERT INTO a VALUES {rows}"), Parameters::NONE).unwrap().statement;
    let Statement::Write(write) = insert else { panic!() };
    assert!(matches!(write.query.root, Logical::Values { rows, .. } if rows.len() == 30_000));
}

#[test]
fn both_syntaxes_of_copy_mean_the_same() {
    let options = |text| match bound(text, Parameters::NONE).unwrap().statement {
        Statement::Copy { options, .. } => options,
        other => panic!("{other:?}"),
    };
    let old = options("COPY a (id) FROM STDIN WITH CSV HEADER DELIMITER AS '|' QUOTE ''''; SELECT 1");
    assert_eq!(old, options("COPY a FROM STDIN (FORMAT csv, HEADER true, DELIMITER '|', QUOTE '''')"));
    assert_eq!((old.delimiter, old.escape, old.header, old.null.as_str()), (b'|', b'\'', true, ""));
}
