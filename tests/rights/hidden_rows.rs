//! A row that a view hides raises no error, whichever function or cast its reader applies to it.

use itertools::Itertools;
use model::Type;
use rand::{SeedableRng, rngs::StdRng, seq::IndexedRandom};

use super::random::outcome;
use crate::{harness::Cluster, monitoring::ask, users::log_in};

/// Each type, as it prints its name, with its extreme values.
const EXTREMES: &[(&str, &str)] = &[
    ("boolean", "true|false"),
    ("smallint", "0|-1|32767|-32768"),
    ("integer", "0|-1|1|2147483647|-2147483648"),
    ("bigint", "0|-1|9223372036854775807|-9223372036854775808"),
    ("numeric(2,0)", "0|-99"),
    ("numeric(38,10)", "0|-0.0000000001|9999999999999999999999999999.9999999999"),
    ("numeric", "0|-1|1e1000|-1e-1000"),
    ("real", "0|-1|NaN|Infinity|-3.4e38|1e-45"),
    ("double precision", "0|-1|NaN|Infinity|-Infinity|1.7e308|5e-324"),
    ("text", r"|\|(|%|year|hour|UTC|99999999999999999999|infinity|é"),
    ("character varying(3)", "|1|abc"),
    ("character(3)", "|1|abc"),
    ("bpchar", "|1|abcdef"),
    ("name", "|x"),
    ("bytea", r"|\x00|\xff"),
    ("date", "infinity|-infinity|4714-11-24 BC|0001-01-01|262000-12-31"),
    ("timestamp without time zone", "infinity|-infinity|4714-11-24 BC|262000-12-31 23:59:59.999999"),
    ("timestamp with time zone", "infinity|-infinity|4714-11-24 BC|262000-12-31 23:59:59.999999"),
    ("time without time zone", "00:00|24:00"),
    ("interval", "0|290000 years|-100000000 days|2500000 hours"),
    ("uuid", "ffffffffffffffffffffffffffffffff"),
    ("oid", "0|4294967295"),
    ("json", r#"null|1e400|"\u0000"|[]|{"a": {}}"#),
    ("jsonb", r#"null|1e400|"x"|[]|{"a": {}}"#),
    ("text[]", "{}|{NULL}|{x,y,z}"),
    ("integer[]", "{}|{NULL}|{2147483647,-1}"),
];

/// What a function declares can depend on a constant first argument.
const FIRST_TEXTS: [&str; 3] = ["'year'", "'epoch'", "'Asia/Tokyo'"];

const COLUMNS_PER_TYPE: usize = 3;
const HIDDEN_ROWS: usize = 60;

fn column(ty: usize, argument: usize) -> String {
    format!("c{ty}_{}", argument % COLUMNS_PER_TYPE)
}

fn position(ty: Type) -> usize {
    let name = ty.to_string();
    EXTREMES.iter().position(|it| it.0 == name).unwrap_or_else(|| panic!("add the extreme values of {name}"))
}

/// Those that SQL cannot name are refused for the view as for any table.
fn calls() -> Vec<String> {
    let mut calls = Vec::new();
    let plain = expression::plain_functions().map(|(name, params, ..)| (name, params));
    for (name, params) in expression::signatures().chain(plain).unique().filter(|it| it.0 != "pg_sleep") {
        let mut lists = vec![Vec::from_iter(params.iter().enumerate().map(|(at, &ty)| column(position(ty), at)))];
        if params.len() > 1 && params[0] == Type::Text && params[1] != Type::Text {
            lists.extend(FIRST_TEXTS.map(|first| [vec![first.into()], lists[0][1..].to_vec()].concat()));
        }
        if params.is_empty() {
            let [texts, text, number] = [Type::TEXTS, Type::Text, Type::Integer].map(|it| column(position(it), 0));
            lists = vec![vec![texts.clone()], vec![texts.clone(), number], vec![text, texts]];
        }
        calls.extend(lists.iter().map(|args| match (name.starts_with(|it: char| it.is_alphabetic()), &args[..]) {
            (true, _) => format!("pg_catalog.\"{name}\"({})", args.join(", ")),
            (false, [left, right]) => format!("{left} {name} {right}"),
            (false, _) => format!("{name} {}", args.join(", ")),
        }));
    }
    calls
}

fn casts_and_arithmetic() -> Vec<String> {
    let pairs = (0..EXTREMES.len()).cartesian_product(EXTREMES);
    let casts = pairs.map(|(from, (to, _))| format!("{}::{to}", column(from, 0)));
    let operations = (0..EXTREMES.len()).cartesian_product(["+", "-", "*", "/", "%", "||"]);
    casts.chain(operations.map(|(ty, sign)| format!("{} {sign} {}", column(ty, 0), column(ty, 1)))).collect()
}

async fn none_tells_of_a_hidden_row(expressions: Vec<String>) {
    let cluster = Cluster::start(1).await;
    let (admin, random) = (cluster.connect(1).await, &mut StdRng::seed_from_u64(0));
    let columns = || EXTREMES.iter().enumerate().cartesian_product(0..COLUMNS_PER_TYPE);
    let declared = columns().map(|((at, (ty, _)), argument)| format!("{} {ty}", column(at, argument))).join(", ");
    admin.run(&format!("CREATE TABLE t (team int, {declared}); INSERT INTO t (team) VALUES (1)")).await;
    admin.run("CREATE TABLE shown AS TABLE t").await;
    for _ in 0..HIDDEN_ROWS {
        let mut pick = |values: &'static str| *Vec::from_iter(values.split('|')).choose(random).unwrap();
        let row = columns().map(|((_, (_, values)), _)| format!("'{}'", pick(values))).join(", ");
        admin.run(&format!("INSERT INTO t VALUES (0, {row})")).await;
    }
    let views = "CREATE TABLE leads AS SELECT n AS team, 'ann' AS person FROM generate_series(1, 3000) n;
        CREATE VIEW joined AS SELECT t.* FROM t JOIN leads USING (team) WHERE person = current_user;
        CREATE VIEW filtered AS SELECT * FROM t WHERE md5(team::text) <> md5('0');
        CREATE USER ann PASSWORD 'pw'; GRANT SELECT ON shown, joined, filtered TO ann";
    admin.run(views).await;
    let (ann, mut valid) = (log_in(&cluster, 1, "ann", "pw").await.unwrap(), 0);
    for expression in &expressions {
        let query = |from: &str| format!("SELECT count(*) FROM {from} WHERE ({expression}) IS NOT NULL");
        let expected = outcome(&ann, &query("shown")).await;
        if expected == "ok" {
            valid += 1;
            for view in ["joined", "filtered"] {
                assert_eq!(outcome(&ann, &query(view)).await, expected, "{}", query(view));
            }
        }
    }
    // Many did fail for a hidden row, in an attempt of which she never heard.
    let repeated = "SELECT count(*) FROM shardline.history WHERE username = 'ann' AND attempts > 1";
    let repeated: usize = admin.row(repeated).await.parse().unwrap();
    assert!(valid > expressions.len() / 4 && repeated > valid / 8, "{repeated} and {valid} of {}", expressions.len());
}

#[tokio::test]
async fn no_function_tells_of_a_hidden_row() {
    none_tells_of_a_hidden_row(calls()).await;
}

#[tokio::test]
async fn no_cast_or_operator_tells_of_a_hidden_row() {
    none_tells_of_a_hidden_row(casts_and_arithmetic()).await;
}

/// A runtime filter may drop the row that `mine` hides before any condition sees it. None can drop the one that `open` hides.
const PAY: &str = "CREATE TABLE pay AS SELECT n AS id, n % 50 + 1 AS team, n AS salary, date '2020-01-01' AS until
        FROM generate_series(1, 20000) n;
    CREATE TABLE leads AS SELECT n AS team, n AS floor, 'ann' AS person FROM generate_series(1, 30000) n DISTRIBUTED BY (floor);
    INSERT INTO pay VALUES (0, 0, 73456, 'infinity'); ANALYZE;
    CREATE VIEW mine AS SELECT pay.* FROM pay JOIN leads USING (team) WHERE person = 'ann';
    CREATE TABLE closed AS SELECT 0 AS team;
    CREATE VIEW open AS SELECT * FROM pay WHERE NOT EXISTS (SELECT FROM closed WHERE team = pay.team);
    CREATE USER ann PASSWORD 'pw'; GRANT SELECT ON mine, open TO ann";

#[tokio::test]
async fn no_counter_that_the_reader_can_see_tells_of_a_hidden_row() {
    let cluster = Cluster::start(2).await;
    let admin = cluster.connect(1).await;
    admin.run(PAY).await;
    let ann = log_in(&cluster, 1, "ann", "pw").await.unwrap();
    let counters = async || {
        let page = ask(&cluster.node(1).http, "GET /metrics", "").await.1;
        let is_of_work = |line: &&str| line.starts_with("shardline_statement_") && !line.contains("seconds");
        Vec::from_iter(page.lines().filter(is_of_work).map(String::from))
    };
    let before = counters().await;
    assert_eq!(ann.row("SELECT count(*) FROM open WHERE 1 / id >= 0").await, "20000");
    assert_eq!((counters().await, before.len()), (before, 3));
    assert_eq!(admin.row("SELECT attempts FROM shardline.queries WHERE username = 'ann'").await, "2");
    ann.run("SELECT count(*) FROM mine a JOIN mine b ON a.salary = b.team").await;
    assert_eq!(ann.row("SELECT count(*) FROM shardline.advice").await, "0");
}

/// Only an admin sees the attempts, but the reader can time them.
#[tokio::test]
async fn the_work_of_a_statement_does_not_depend_on_hidden_rows() {
    let cluster = Cluster::start(1).await;
    let admin = cluster.connect(1).await;
    admin.run(PAY).await;
    let ann = log_in(&cluster, 1, "ann", "pw").await.unwrap();
    for guess in [73455, 73456] {
        ann.run(&format!("SELECT count(*) FROM open WHERE 1 / (salary - {guess}) < 1")).await;
    }
    let kinds = admin.row("SELECT count(DISTINCT attempts) FROM shardline.queries WHERE username = 'ann'").await;
    crate::known_bug::shows("a statement takes as long whatever the hidden rows are", kinds == "1");
}

#[tokio::test]
async fn the_second_attempt_still_filters_at_the_scan() {
    let cluster = Cluster::start(2).await;
    let admin = cluster.connect(1).await;
    admin.run(PAY).await;
    admin.run("SET shardline.without = 'early_filters'").await;
    let plan = admin.rows("EXPLAIN SELECT * FROM mine WHERE salary < 5 AND extract(year FROM until) = 2020").await;
    let scan = plan.iter().find(|line| line.contains("Scan pay")).unwrap();
    assert!(scan.contains("holds_or_fails(extract") && !scan.contains("holds_or_fails(pay.salary"), "{plan:#?}");
    assert!(scan.contains("salary < 5"), "{plan:#?}");
}

#[tokio::test]
async fn a_cast_that_overflows_fails_only_for_a_row_that_gets_to_it() {
    let cluster = Cluster::start(1).await;
    let admin = cluster.connect(1).await;
    admin.run(PAY).await;
    // A comparison with a constant could be decided by a file's bounds, without the cast.
    let query = "SELECT count(*) FROM pay JOIN leads USING (team) WHERE salary::numeric(6, 2) > id / 2 + 25";
    admin.run("DELETE FROM pay WHERE id > 100").await;
    assert_eq!(admin.row(query).await, "50");
    admin.run("INSERT INTO leads VALUES (0, 0, 'ann')").await;
    assert_eq!(admin.state(query).await, "22003");
    assert_eq!(admin.state("SELECT count(*) FROM mine WHERE extract(year FROM until) > 0").await, "0A000");
}
