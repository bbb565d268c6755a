//! Row policies.

use crate::{files::tool, harness::Cluster, users::log_in};

const SETUP: &str = "CREATE USER ann PASSWORD 'pw' RIGHTS read; CREATE ROLE gone;
    CREATE TABLE pay AS SELECT n AS id, CASE n % 10 WHEN 0 THEN 'ann' ELSE 'bob' END AS boss,
        CASE n % 10 WHEN 0 THEN n::text ELSE 'secret' END AS note, n::numeric(9,2) AS amount
    FROM generate_series(1, 50000) n;
    GRANT ALL ON pay TO ann; CREATE BOOKMARK b; ALTER TABLE pay ENABLE ROW LEVEL SECURITY;
    CREATE POLICY own ON pay USING (md5(pay.boss) = md5(current_user));
    CREATE POLICY low ON pay AS RESTRICTIVE FOR SELECT TO ann, gone USING (id <= 40000)";

#[tokio::test]
async fn hidden_rows_show_in_no_answer_error_or_estimate() {
    let cluster = Cluster::start(3).await;
    let admin = cluster.connect(1).await;
    admin.run(SETUP).await;
    admin.run("ANALYZE pay").await;
    admin.run("CREATE DERIVED TABLE by_boss AS SELECT boss, count(*) FROM pay GROUP BY 1").await;
    let ann = log_in(&cluster, 2, "ann", "pw").await.unwrap();
    assert_eq!(ann.rows("SET shardline.reuse = always; SELECT boss, count(*) FROM pay GROUP BY 1").await, ["ann|4000"]);
    for from in [
        "pay WHERE note::integer > 0",
        "pay a JOIN pay b ON a.note::integer = b.id",
        "pay a WHERE EXISTS (SELECT 1 FROM pay b WHERE b.id = a.id AND 1 / (length(b.note) - 6) <= 0)",
    ] {
        assert_eq!(ann.row(&format!("SELECT count(*) FROM {from}")).await, "4000");
    }
    assert_eq!(ann.rows("SELECT * FROM pay WHERE id IN (10, 11)").await, ["10|ann|10|10.00"]);
    let plan = async |guess| {
        ann.rows(&format!("EXPLAIN SELECT id FROM pay WHERE note = '{guess}'")).await.concat().replace(guess, "")
    };
    assert_eq!(plan("secret").await, plan("absent").await);
    assert_eq!(ann.row("SELECT (SELECT count(*) FROM shardline.tables), count(*) FROM shardline.derived").await, "0|0");

    ann.run("BEGIN").await;
    for write in [
        "UPDATE pay SET amount = note::integer WHERE note::integer > 0",
        "UPDATE pay SET id = -pay.id FROM pay b WHERE pay.note::integer = b.id",
        "DELETE FROM pay WHERE 1 / (length(note) - 6) <= 0 RETURNING note::integer",
    ] {
        assert_eq!(ann.execute(write, &[]).await.unwrap(), 4000, "{write}");
    }
    ann.run("ROLLBACK").await;

    for sql in [
        "INSERT INTO pay VALUES (1, 'ann') ON CONFLICT DO NOTHING",
        "COPY pay FROM STDIN",
        "MERGE INTO pay USING (SELECT 1) one ON true WHEN MATCHED THEN DELETE",
        "SELECT * FROM shardline.added_rows('pay', 'b')",
        "SELECT * FROM pay TABLESAMPLE SYSTEM (50)",
    ] {
        assert_eq!(ann.state(sql).await, "0A000", "{sql}");
    }
    for sql in [
        "DROP POLICY low ON pay",
        "DROP OWNED BY ann",
        "INSERT INTO pay VALUES (1)",
        "UPDATE pay SET boss = 'bob'",
        "SET row_security = off; DELETE FROM pay",
        "ALTER TABLE pay DISABLE ROW LEVEL SECURITY",
        "SET row_security = off; TABLE pay",
    ] {
        assert_eq!(ann.state(sql).await, "42501", "{sql}");
    }
    assert_eq!(
        [admin.state("ALTER TABLE pay DROP boss").await, admin.state("DROP ROLE gone").await],
        ["0A000", "2BP01"]
    );
}

#[tokio::test]
async fn a_restore_never_shows_more_rows() {
    let (old, new) = tokio::join!(Cluster::start(1), Cluster::start(1));
    old.connect(1).await.run(SETUP).await;
    tool(&old, &["backup", "saved"]).await.unwrap();
    let (folder, admin) = (old.dir().join("saved"), new.connect(1).await);
    for (options, expected) in [(&[][..], "4000"), (&["--without-rights"], "0")] {
        tool(&new, &[&["restore", folder.to_str().unwrap()], options].concat()).await.unwrap();
        assert_eq!(log_in(&new, 1, "ann", "pw").await.unwrap().row("SELECT count(*) FROM pay").await, expected);
        admin.run("DROP TABLE pay").await;
    }
}
