//! Two clusters that differ only in what a role may not see give that role the same answers and the same errors.

use futures::TryStreamExt;
use rand::{SeedableRng, rngs::StdRng};
use tokio_postgres::SimpleQueryMessage;

use super::random::expanded;
use crate::{
    harness::{Client, Cluster, eventually, patiently},
    users::log_in,
};

const STATEMENTS: usize = 500;

/// Ann sees the rows of team 1, and no `secret` or `ward`. `$HIDDEN` gives the other rows, and `#` what she cannot see of hers.
const SETUP: &str = "CREATE USER ann PASSWORD 'pw'; CREATE ROLE bob; GRANT CREATE ON SCHEMA public TO bob;
    CREATE TABLE base AS SELECT n AS id, 1 AS team, n * 10 AS pay, date '2020-01-01' + n AS day, n::text AS note
        FROM generate_series(1, 20) n;
    INSERT INTO base $HIDDEN;
    CREATE TABLE leads AS SELECT n AS team, 'ann' AS person FROM generate_series(1, 2000) n;
    CREATE TABLE policed (LIKE base, PRIMARY KEY (id)); INSERT INTO policed TABLE base;
    ALTER TABLE policed ENABLE ROW LEVEL SECURITY; CREATE POLICY own ON policed USING (team = 1);
    CREATE TABLE parts (LIKE base) PARTITION BY LIST (team); CREATE TABLE part PARTITION OF parts FOR VALUES IN (1);
    CREATE TABLE rest PARTITION OF parts DEFAULT; INSERT INTO parts TABLE base;
    CREATE TABLE narrow AS SELECT id * # AS secret, * FROM base WHERE team = 1 DISTRIBUTED BY (secret);
    CREATE TABLE wards (LIKE base, ward int) PARTITION BY LIST (ward); CREATE TABLE ward PARTITION OF wards FOR VALUES IN (0);
    CREATE TABLE other PARTITION OF wards DEFAULT; INSERT INTO wards SELECT *, id * # % 2 FROM base WHERE team = 1;
    CREATE VIEW joined AS SELECT base.* FROM base JOIN leads USING (team) WHERE person = 'ann';
    CREATE VIEW filtered AS SELECT * FROM base WHERE md5(team::text) = md5('1');
    CREATE VIEW semi AS SELECT * FROM base WHERE team IN (SELECT team FROM leads);
    CREATE VIEW grouped AS SELECT id, team, pay, day, note FROM base GROUP BY 1, 2, 3, 4, 5 HAVING min(team) = 1;
    CREATE VIEW ranked AS SELECT * FROM base QUALIFY rank() OVER (ORDER BY team DESC) = 1;
    CREATE VIEW united AS SELECT * FROM joined WHERE id < 9 UNION ALL SELECT * FROM filtered WHERE id >= 9;
    CREATE VIEW shared AS WITH b AS MATERIALIZED (TABLE base) SELECT b.* FROM b JOIN leads USING (team);
    CREATE VIEW spread AS SELECT base.* FROM base, generate_series(1, team) n;
    CREATE VIEW computed AS SELECT id, team, pay::numeric(4, 0)::int AS pay, day, note FROM joined;
    CREATE VIEW cut AS SELECT id, team, pay, day, note FROM narrow;
    CREATE MATERIALIZED VIEW stored AS TABLE joined;
    CREATE FUNCTION mine() RETURNS SETOF policed LANGUAGE sql STABLE AS 'SELECT * FROM policed';
    CREATE FUNCTION year_of(d date) RETURNS numeric LANGUAGE sql IMMUTABLE AS 'SELECT extract(year FROM d)';
    CREATE SEQUENCE drawn; SELECT setval('drawn', #);
    GRANT ALL ON policed TO ann, bob; SET ROLE bob; CREATE VIEW bobs AS TABLE policed; RESET ROLE;
    GRANT SELECT ON joined, filtered, semi, grouped, ranked, united, shared, spread, computed, cut, stored, bobs, part TO ann;
    GRANT SELECT (id, team, pay, day, note), UPDATE (note), DELETE, TRUNCATE ON narrow, wards TO ann; ANALYZE";

const HIDDEN: [&str; 2] = [
    "SELECT n, 0, 5, '2020-01-01', '7' FROM generate_series(100, 102) n",
    "SELECT n, 0, 2147483647, 'infinity', 'x' FROM generate_series(100, 400) n",
];

const OWN: &str = "CREATE TEMP TABLE own AS SELECT n AS k, n::numeric AS v FROM generate_series(1, 30) n;
    CREATE TEMP VIEW passing AS SELECT * FROM joined WHERE id > 0";

/// `$VALUE` fails for the hidden rows of one cluster, or for row 7 of both.
const CHOICES: &[(&str, &[&str])] = &[
    ("$STATEMENT", &["$QUERY", "$QUERY", "$QUERY", "$WRITE", "$OTHER"]),
    (
        "$QUERY",
        &[
            "SELECT id FROM $SOURCE x WHERE $TEST",
            "SELECT id FROM $SOURCE x WHERE id IN (3, 101) AND $VALUE > 0",
            "SELECT id, $VALUE FROM $SOURCE x WHERE $TEST OR id = 2",
            "SELECT id, k FROM $SOURCE x JOIN own ON v = $VALUE",
            "SELECT id, k FROM own LEFT JOIN $SOURCE x ON k = id AND $TEST",
            "SELECT count(*) FROM own, $SOURCE x WHERE v < $VALUE",
            "SELECT k FROM own WHERE v IN (SELECT $VALUE FROM $SOURCE x)",
            "SELECT k FROM own WHERE NOT EXISTS (SELECT FROM $SOURCE x WHERE $VALUE = v)",
            "SELECT k, (SELECT max($VALUE) FROM $SOURCE x WHERE id = k) FROM own",
            "SELECT k, n FROM own, LATERAL (SELECT $VALUE AS n FROM $SOURCE x WHERE id > k ORDER BY 1 LIMIT 1) l",
            "SELECT $VALUE, sum(pay), count(DISTINCT $VALUE) FROM $SOURCE x GROUP BY ALL",
            "SELECT n FROM (SELECT $VALUE AS n FROM $SOURCE x ORDER BY 1 DESC LIMIT 3) s WHERE n > 0",
            "SELECT id FROM $SOURCE x QUALIFY rank() OVER (PARTITION BY team ORDER BY $VALUE) = 1",
            "SELECT k, n FROM own o ASOF JOIN (SELECT DISTINCT $VALUE AS n FROM $SOURCE x) s ON v >= n",
            "WITH w AS MATERIALIZED (SELECT * FROM $SOURCE x) SELECT id FROM w x WHERE $TEST",
            "WITH RECURSIVE r AS (SELECT 1 AS k UNION SELECT id FROM r JOIN $SOURCE x ON id = k + 1 WHERE $TEST) SELECT k FROM r",
            "SELECT $VALUE FROM $SOURCE x EXCEPT SELECT v FROM own",
        ],
    ),
    (
        "$WRITE",
        &[
            "UPDATE $TARGET x SET note = note WHERE $TEST RETURNING id",
            "DELETE FROM $TARGET x WHERE $TEST RETURNING id",
            "DELETE FROM $TARGET x USING own WHERE v = $VALUE RETURNING id",
            "WITH d AS (DELETE FROM $TARGET x WHERE $TEST RETURNING id) SELECT id FROM d JOIN $SOURCE x USING (id) WHERE $TEST",
            "TRUNCATE ward; SELECT id FROM wards",
            "INSERT INTO own SELECT id, $VALUE FROM $SOURCE x WHERE $TEST RETURNING k",
            "UPDATE own SET v = 0 FROM $SOURCE x WHERE v = $VALUE RETURNING k",
            "MERGE INTO own USING $SOURCE x ON v = $VALUE WHEN NOT MATCHED THEN INSERT VALUES (id, 0); TABLE own",
            "CREATE TEMP TABLE made AS SELECT id FROM $SOURCE x WHERE $TEST; TABLE made",
        ],
    ),
    (
        "$OTHER",
        &[
            "COPY (SELECT id FROM $SOURCE x) TO STDOUT (PART '1/2')",
            "COPY narrow (id) TO STDOUT (PART '2/3')",
            "DECLARE c CURSOR FOR SELECT id FROM $SOURCE x WHERE $TEST; FETCH ALL FROM c",
            "EXPLAIN ANALYZE SELECT id FROM joined x WHERE $TEST",
            "SELECT id FROM policed FOR SYSTEM_TIME AS OF now() x WHERE $TEST",
            "SELECT id, note FROM policed x WHERE $TEST GROUP BY id",
            "SELECT * FROM shardline.definition_of('drawn')",
            "SELECT * FROM shardline.definition_of('drawn', 'exact')",
            "SELECT name, rows, shard_skew FROM shardline.tables WHERE name <> 'own'",
        ],
    ),
    ("$TARGET", &["policed", "policed", "narrow", "ward"]),
    (
        "$SOURCE",
        &[
            "joined", "filtered", "semi", "grouped", "ranked", "united", "shared", "spread", "computed", "cut",
            "stored", "bobs", "part", "policed", "mine()", "passing",
        ],
    ),
    ("$TEST", &["$VALUE > 0", "$VALUE IS NOT NULL", "(id > 99 OR id = 7) AND $VALUE <> 1", "$VALUE IN (10, 2020)"]),
    (
        "$VALUE",
        &[
            "pay",
            "pay * 2",
            "pay::numeric(4, 0)",
            "note::int",
            "1000 / (2147483647 - pay)",
            "extract(year FROM day)",
            "year_of(day)",
            "extract(year FROM coalesce(day, 'infinity'))",
            "extract(epoch FROM CASE WHEN note = 'x' THEN date 'infinity' ELSE day END)",
            "extract(dow FROM date_trunc('year', CASE WHEN note = 'x' THEN timestamp '4714-11-24 BC' ELSE day END))",
            "length(repeat('x', pay))",
            "(CASE WHEN id = 7 THEN 100 ELSE 1 END)::numeric(2, 0)",
        ],
    ),
];

/// Its sorted rows, or its error. Whatever it writes is undone.
async fn seen(client: &Client, sql: &str) -> Result<Vec<String>, String> {
    client.run("BEGIN").await;
    let answer = async {
        if sql.starts_with("COPY") {
            let text = client.copy_out(sql).await?.try_collect::<Vec<_>>().await?.concat();
            return Ok(Vec::from_iter(String::from_utf8(text).unwrap().lines().map(String::from)));
        }
        let shown = |message| match message {
            SimpleQueryMessage::Row(row) => format!("{:?}", Vec::from_iter((0..row.len()).map(|at| row.get(at)))),
            SimpleQueryMessage::CommandComplete(count) => count.to_string(),
            _ => String::new(),
        };
        client.simple_query(sql).await.map(|messages| messages.into_iter().map(shown).collect())
    };
    let answer = patiently(answer).await;
    client.run("ROLLBACK").await;
    let mut rows =
        answer.map_err(|error| format!("{} {}", error.code().unwrap().code(), error.as_db_error().unwrap()))?;
    rows.sort();
    Ok(rows)
}

/// `RIGHTS_SEED=100` runs other statements.
#[tokio::test]
async fn what_a_role_may_not_see_changes_none_of_its_answers_and_errors() {
    let start = async |number: usize| {
        let cluster = Cluster::start(2).await;
        let setup = SETUP.replace("$HIDDEN", HIDDEN[number]).replace('#', &(number + 2).to_string());
        cluster.connect(1).await.run(&setup).await;
        let ann = log_in(&cluster, 2, "ann", "pw").await.unwrap();
        ann.run(OWN).await;
        (cluster, ann)
    };
    let ((_one, first), (_other, second)) = tokio::join!(start(0), start(1));
    let random = &mut StdRng::seed_from_u64(std::env::var("RIGHTS_SEED").map_or(0, |seed| seed.parse().unwrap()));
    let mut answered = 0;
    for _ in 0..STATEMENTS {
        let sql = expanded("$STATEMENT".into(), CHOICES, random);
        let both = async || tokio::join!(seen(&first, &sql), seen(&second, &sql));
        let (mut one, mut other) = both().await;
        // A table has no skew until its rows are flushed, which each cluster does at a moment of its own.
        let is_flushed = |seen: &Result<Vec<String>, String>| !format!("{seen:?}").contains("None");
        if sql.contains("shard_skew") && is_flushed(&one) != is_flushed(&other) {
            assert_eq!(without_skew(&one), without_skew(&other), "{sql}");
            eventually("both have flushed", async || {
                (one, other) = both().await;
                is_flushed(&one) && is_flushed(&other)
            })
            .await;
        }
        assert_eq!(one, other, "{sql}");
        let is_expected = |error: &String| ["22003", "42501", "0A000", "21000"].contains(&&error[..5]);
        assert!(one.as_ref().err().is_none_or(is_expected), "{sql}: {one:?}");
        answered += usize::from(one.is_ok());
    }
    assert!(answered > STATEMENTS * 2 / 3, "only {answered} were answered");
}

/// The skew is the last of a row's values.
fn without_skew(seen: &Result<Vec<String>, String>) -> Result<Vec<&str>, &String> {
    seen.as_ref().map(|rows| rows.iter().map(|row| row.rsplit_once(", ").map_or(row.as_str(), |it| it.0)).collect())
}
