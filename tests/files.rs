//! `shardline load` and `export`. Other programs' files, and S3, are in clients/test_files.py.

use std::{fmt::Write, fs};

use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::{TcpListener, TcpStream},
};

use crate::harness::{Cluster, patiently, shardline};

pub const EVERY_TYPE: &str = r#"
    CREATE TABLE every (id bigint NOT NULL, b boolean, s smallint, i integer, n numeric(38,10), a numeric, r real,
        d double precision, t text, v varchar(5), y bytea, day date, at timestamp, "At Zone" timestamptz, span interval, u uuid);
    INSERT INTO every VALUES
        (1, true, -32768, 2147483647, -9999999999999999999999999999.9999999999, 1.5, 'NaN', '-Infinity', E'a,"b"\n\\.', 'héllo',
            '\x00ff', '4713-01-01 BC', '1969-12-31 23:59:59.999999', '2024-03-31 02:30:00+02',
            '-1 year 2 days -00:00:00.000001', 'a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11'),
        (2, false, 0, 0, 0, 0.000000000000000001, '1.17e-38', 0.1, '', '', '', '200000-12-31', '0001-01-01', '1970-01-01', '0', NULL);
    INSERT INTO every (id) VALUES (3)"#;

/// Runs `shardline` as a client of the cluster, in its directory. Gives what it printed, or its complaint.
pub async fn tool(cluster: &Cluster, arguments: &[&str]) -> Result<String, String> {
    let mut command = shardline();
    command.args(arguments).env("SHARDLINE_DSN", cluster.node(1).dsn).current_dir(cluster.dir());
    let output = command.output().await.unwrap();
    let text = |bytes| String::from_utf8(bytes).unwrap();
    if output.status.success() { Ok(text(output.stdout)) } else { Err(text(output.stderr)) }
}

pub fn put(cluster: &Cluster, name: &str, contents: impl AsRef<[u8]>) {
    let path = cluster.dir().join(name);
    fs::create_dir_all(path.parent().unwrap()).unwrap();
    fs::write(path, contents).unwrap();
}

fn numbered(ids: std::ops::Range<u32>) -> String {
    ids.fold("id,price\n".to_owned(), |mut text, id| writeln!(text, "{id},{id}.5").map(|()| text).unwrap())
}

#[tokio::test]
async fn a_folder_goes_through_one_copy_and_its_types_are_found_from_all_rows() {
    let cluster = Cluster::start(3).await;
    for file in 0..10 {
        put(&cluster, &format!("in/{file}.csv"), numbered(file * 10_000..(file + 1) * 10_000));
    }
    put(&cluster, "in/z/last.csv", "\u{feff}Zip,Price,ID\r\n01234,0.125,-1\r\n\r\n\"\",,-2\r\n");
    put(&cluster, "in/_SUCCESS", "");
    put(&cluster, "in/empty.csv", "");
    let said = tool(&cluster, &["load", "t", "in", "--create", "--distributed-by", "id"]).await.unwrap();
    assert!(said.contains("\"id\" bigint,\n    \"price\" numeric(18,3),\n    \"zip\" text\n"), "{said}");

    let client = cluster.connect(2).await;
    assert_eq!(client.row("SELECT count(*), sum(price) FROM t").await, "100002|5000000000.125");
    assert_eq!(client.rows("SELECT * FROM t WHERE id < 0 ORDER BY id").await, ["-2|NULL|", "-1|0.125|01234"]);
    let copies = "SELECT count(*) FROM shardline.queries WHERE query LIKE 'COPY%'";
    assert_eq!(client.row(copies).await, "1");

    put(&cluster, "plain.tsv", "7\tNA\t\"NA\"\n");
    tool(&cluster, &["load", "t", "plain.tsv", "--no-header", "--null", "NA", "--truncate"]).await.unwrap();
    assert_eq!(client.rows("SELECT * FROM t").await, ["7|NULL|NA"]);

    put(&cluster, "marks.csv", "mark\na\n\\.\n\nb\n");
    tool(&cluster, &["load", "marks", "marks.csv", "--create", "--replicated"]).await.unwrap();
    assert_eq!(client.rows("SELECT * FROM marks ORDER BY 1").await, ["\\.", "a", "b", "NULL"]);
}

#[tokio::test]
async fn a_bad_row_is_named_and_leaves_nothing_behind() {
    let cluster = Cluster::start_with(3, "--memory 128MiB --threads 2").await;
    let client = cluster.connect(2).await;
    client.run("CREATE TABLE t (id integer NOT NULL, price numeric(9,1), note text); INSERT INTO t VALUES (0)").await;
    put(&cluster, "good.csv", numbered(0..100_000));
    let long = format!("id,note\n1,a\n2,{}\n", "x".repeat(3 << 20));
    let cases = [
        (numbered(0..50_000) + "1,cheap\n" + &numbered(0..50_000), "bad.csv, line 50002, column price"),
        ("id,note\n1,\"two\nlines\"\n,none\n".into(), "bad.csv, line 4"),
        ("id,note\n1,a,b\n".into(), "extra data"),
        ("id,note\n1,\"open\n".into(), "unterminated"),
        ("id;note,x\n1;a,b\n".into(), "--delimiter"),
        ("id,colour\n".into(), "bad.csv has a column \"colour\""),
        ("note\na\n".into(), "bad.csv has no column \"id\""),
        // Only the node knows that this is too long for it.
        (long, "bad.csv, line 3"),
    ];
    for (contents, expected) in cases {
        put(&cluster, "bad.csv", contents);
        let complaint = tool(&cluster, &["load", "t", "good.csv", "bad.csv", "--truncate"]).await.unwrap_err();
        assert!(complaint.contains(expected) && complaint.contains("nothing was loaded"), "{complaint}");
        assert_eq!(client.row("SELECT count(*) FROM t").await, "1");
    }

    let query = "SELECT n * 100000::bigint AS id FROM generate_series(1, 30000) AS n ORDER BY 1";
    tool(&cluster, &["export", query, "large.parquet"]).await.unwrap();
    put(&cluster, "cut.parquet", &fs::read(cluster.dir().join("large.parquet")).unwrap()[..1000]);
    put(&cluster, "hive/year=2024/a.csv", "id\n1\n");
    let cases = [
        ("large.parquet", "large.parquet, row 21475, column \"id\""),
        ("cut.parquet", "cannot read cut.parquet"),
        ("hive", "only in its folder's name"),
    ];
    for (file, expected) in cases {
        let complaint = tool(&cluster, &["load", "t", "good.csv", file]).await.unwrap_err();
        assert!(complaint.contains(expected), "{complaint}");
        assert_eq!(client.row("SELECT count(*) FROM t").await, "1");
    }

    put(&cluster, "bad.csv", "id\n1,2\n");
    tool(&cluster, &["load", "fresh", "good.csv", "bad.csv", "--create"]).await.unwrap_err();
    assert_eq!(client.state("SELECT * FROM fresh").await, "42P01");
}

#[tokio::test]
async fn every_type_comes_back_from_an_export() {
    let cluster = Cluster::start(3).await;
    let client = cluster.connect(2).await;
    client.run(EVERY_TYPE).await;
    let rows = async |table: &str| client.rows(&format!("SELECT * FROM {table} ORDER BY id")).await;
    let definition = async |table: &str| {
        let text = client.row(&format!("SELECT statement FROM shardline.definitions WHERE name = '{table}'")).await;
        text.replace(" NOT NULL", "").replacen(table, "", 1)
    };

    assert!(tool(&cluster, &["export", "SELECT * FROM every", "out"]).await.unwrap().starts_with("Exported 3 rows"));
    assert!(tool(&cluster, &["export", "every", "out.json"]).await.unwrap_err().contains("must end in .parquet"));
    tool(&cluster, &["load", "again", "out", "--create"]).await.unwrap();
    assert_eq!(rows("again").await, rows("every").await);
    assert_eq!(definition("again").await, definition("every").await);

    tool(&cluster, &["export", "every", "out.csv", "--delimiter", ";"]).await.unwrap();
    tool(&cluster, &["load", "again", "out.csv", "--delimiter", ";", "--truncate"]).await.unwrap();
    assert_eq!(rows("again").await, rows("every").await);

    tool(&cluster, &["export", "SELECT 2 / 3.0 AS share, NULL AS nothing;", "share.csv"]).await.unwrap();
    assert_eq!(
        fs::read_to_string(cluster.dir().join("share.csv")).unwrap(),
        "share,nothing\n0.66666666666666666667,\n"
    );

    assert!(tool(&cluster, &["export", "every", "out"]).await.unwrap_err().contains("out is not empty"));
    assert!(tool(&cluster, &["export", "every", "out.csv"]).await.unwrap_err().contains("exists already"));
    tool(&cluster, &["export", "SELECT 1 / (id - 3) AS x FROM every", "failed"]).await.unwrap_err();
    assert_eq!(fs::read_dir(cluster.dir().join("failed")).into_iter().flatten().count(), 0);
}

#[tokio::test]
async fn a_table_that_no_node_could_spool_is_exported_in_parts() {
    let cluster = Cluster::start_with(3, "--memory 128MiB --threads 2 --spill 8MiB").await;
    let client = cluster.connect(1).await;
    client.run("CREATE TABLE t (id bigint, noise text); CREATE TABLE r (id bigint) DISTRIBUTED REPLICATED").await;
    for start in (0..800_000).step_by(100_000) {
        let noise = "md5(n::text) || md5(n || 'a') || md5(n || 'b') || md5(n || 'c')";
        client
            .run(&format!("INSERT INTO t SELECT n, {noise} FROM generate_series({start}, {start} + 99999) AS n"))
            .await;
    }
    let complaint = tool(&cluster, &["export", "SELECT * FROM t", "whole"]).await.unwrap_err();
    assert!(complaint.contains("53100"), "{complaint}");

    tool(&cluster, &["export", "t", "parts", "--file-bytes", "2000000"]).await.unwrap();
    assert!(fs::read_dir(cluster.dir().join("parts")).unwrap().count() > 10);
    tool(&cluster, &["load", "again", "parts", "--create"]).await.unwrap();
    let sums = "SELECT count(*), sum(id), min(noise), max(noise) FROM";
    assert_eq!(client.row(&format!("{sums} again")).await, client.row(&format!("{sums} t")).await);

    // The table is stored in less than one file's bytes, so only the node's refusals can make the parts small.
    tool(&cluster, &["export", "t", "halves"]).await.unwrap();
    tool(&cluster, &["load", "again", "halves", "--truncate"]).await.unwrap();
    assert_eq!(client.row(&format!("{sums} again")).await, client.row(&format!("{sums} t")).await);
    tool(&cluster, &["backup", "saved"]).await.unwrap();

    for source in
        ["r", "(SELECT count(*) FROM t)", "(SELECT * FROM t LIMIT 1)", "pg_class", "shardline.nodes", "(SELECT 1)"]
    {
        assert_eq!(client.state(&format!("COPY {source} TO STDOUT (PART '1/2')")).await, "0A000");
    }
    assert_eq!(client.state("COPY t TO STDOUT (PART '3/2')").await, "22023");
}

#[tokio::test]
async fn a_table_with_a_log_is_refused_whole_in_part_and_among_others() {
    let cluster = Cluster::start(1).await;
    let logs = [
        ("Delta Lake", "_delta_log/00000000000000000000.json"),
        ("Iceberg", "metadata/00000-4f2a.metadata.json"),
        ("Hudi", ".hoodie/hoodie.properties"),
    ];
    put(&cluster, "lake/sales/data/day/a.csv", "id\n1\n");
    put(&cluster, "lake/plain/a.csv", "id\n1\n");
    put(&cluster, "lake/metadata/a.csv", "id\n2\n");
    std::os::unix::fs::symlink("lake/sales/data", cluster.dir().join("link")).unwrap();
    for (format, log) in logs {
        let log = format!("lake/sales/{log}");
        put(&cluster, &log, "");
        for source in ["lake", "lake/sales", "lake/sales/data/day", "lake/sales/data/day/a.csv", "link"] {
            let complaint = tool(&cluster, &["load", "t", "lake/plain", source, "--create"]).await.unwrap_err();
            assert!(complaint.contains("lake/sales is a") && complaint.contains(format), "{complaint}");
        }
        tool(&cluster, &["load", "t", "lake/plain", "--create", "--dry-run"]).await.unwrap();
        fs::remove_file(cluster.dir().join(log)).unwrap();
    }
    assert!(tool(&cluster, &["load", "t", "lake", "--create"]).await.unwrap().contains("Loaded 3 rows"));
}

#[tokio::test]
async fn a_new_table_whose_key_does_not_spread_its_rows_gets_a_warning() {
    let cluster = Cluster::start(3).await;
    let line = |id| format!("north,{},{id}\n", if id % 2 == 0 { 0 } else { id });
    put(&cluster, "a.csv", "Region,customer,id\n".to_owned() + &(0..5000).map(line).collect::<String>());
    let cases = [
        ("first --create", Some("5,000 of the 5,000 rows")),
        ("half --create --distributed-by customer", Some("2,500 of the 5,000 rows")),
        ("even --create --distributed-by region,id", None),
        ("everywhere --create --replicated", None),
    ];
    for (arguments, warning) in cases {
        let mut load = shardline();
        load.args(["load", "--dsn", &cluster.node(1).dsn]).args(arguments.split(' ')).arg(cluster.dir().join("a.csv"));
        let output = load.output().await.unwrap();
        let said = String::from_utf8(output.stderr).unwrap();
        assert!(output.status.success() && warning.map_or(said.is_empty(), |text| said.contains(text)), "{said}");
    }
}

#[tokio::test]
async fn only_a_lack_of_rights_excuses_not_looking_for_a_log() {
    for (status, expected) in [("403 Forbidden", "warning: you may not list s3://lake"), ("400 Bad", "cannot tell")] {
        let server = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let mut load = shardline();
        load.args(["load", "t", "s3://lake/a.csv"]).env("AWS_SKIP_SIGNATURE", "true");
        load.env("AWS_ENDPOINT_URL", format!("http://{}", server.local_addr().unwrap()));
        let refuse_all = async {
            while let Ok((mut stream, _)) = server.accept().await {
                stream.read_buf(&mut Vec::with_capacity(1 << 16)).await.ok();
                let answer = format!("HTTP/1.1 {status}\r\nconnection: close\r\ncontent-length: 0\r\n\r\n");
                stream.write_all(answer.as_bytes()).await.ok();
            }
        };
        let said = tokio::select! {
            output = load.output() => String::from_utf8(output.unwrap().stderr).unwrap(),
            () = refuse_all => unreachable!(),
        };
        assert!(said.contains(expected), "{said}");
    }
}

#[cfg(target_os = "linux")]
#[tokio::test]
async fn a_command_whose_work_is_saved_succeeds_although_it_cannot_print() {
    let cluster = Cluster::start(1).await;
    let client = cluster.connect(1).await;
    client.run("CREATE TABLE t (id integer)").await;
    put(&cluster, "in.csv", "id\n1\n");
    for arguments in ["load t in.csv", "export t out.csv", "backup saved", "restore saved"] {
        if arguments.starts_with("restore") {
            client.run("DROP TABLE t").await;
        }
        let mut command = shardline();
        command.args(arguments.split(' ')).env("SHARDLINE_DSN", cluster.node(1).dsn).current_dir(cluster.dir());
        let full = fs::File::options().write(true).open("/dev/full").unwrap();
        assert!(command.stdout(full).status().await.unwrap().success(), "{arguments}");
    }
    assert_eq!(client.row("TABLE t").await, "1");
}

#[tokio::test]
async fn parquet_files_that_spell_a_column_in_different_case_make_one_column() {
    let cluster = Cluster::start(1).await;
    let files = [
        ("a.parquet", r#"SELECT 1 AS id, 5 AS "Amount""#),
        ("b.parquet", r#"SELECT 2 AS "ID", 7000000000 AS amount"#),
        ("both.parquet", r#"SELECT 3 AS id, 8 AS amount, 9 AS "Amount""#),
        ("text.parquet", "SELECT 4 AS id, 'x' AS amount"),
    ];
    for (file, query) in files {
        tool(&cluster, &["export", query, file]).await.unwrap();
    }
    let client = cluster.connect(1).await;
    tool(&cluster, &["load", "one", "a.parquet", "b.parquet", "--create"]).await.unwrap();
    assert_eq!(client.rows("SELECT * FROM one ORDER BY id").await, ["1|5", "2|7000000000"]);
    assert_eq!(client.row("SELECT sum(amount) FROM one").await, "7000000005");
    tool(&cluster, &["load", "two", "a.parquet", "b.parquet", "both.parquet", "--create"]).await.unwrap();
    assert_eq!(client.rows("SELECT * FROM two ORDER BY id").await, ["1|5|NULL", "2|NULL|7000000000", "3|9|8"]);
    let refusal = tool(&cluster, &["load", "none", "a.parquet", "text.parquet", "--create"]).await.unwrap_err();
    assert!(refusal.contains("where its name has another case"), "{refusal}");
}

#[tokio::test]
async fn an_export_has_the_columns_and_the_rows_of_one_snapshot() {
    let cluster = Cluster::start(1).await;
    let (node, client) = (cluster.node(1), cluster.connect(1).await);
    client.run("CREATE TABLE t AS SELECT 100::bigint AS amount").await;
    let relay = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let dsn = node.dsn.replace(&node.sql, &relay.local_addr().unwrap().to_string());
    let replace_before_the_copy = async {
        let (mut from_tool, mut to_tool) = relay.accept().await.unwrap().0.into_split();
        let (mut from_node, mut to_node) = TcpStream::connect(&node.sql).await.unwrap().into_split();
        let requests = async {
            let (mut sent, mut is_replaced) = (Vec::new(), false);
            while let Ok(bytes @ 1..) = from_tool.read_buf(&mut sent).await {
                if !is_replaced && sent.windows(6).any(|text| text == b"COPY (") {
                    client.run("DROP TABLE t; CREATE TABLE t AS SELECT 7::float8 AS amount").await;
                    is_replaced = true;
                }
                to_node.write_all(&sent[sent.len() - bytes..]).await.ok();
            }
            to_node.shutdown().await.ok();
            is_replaced
        };
        tokio::join!(requests, tokio::io::copy(&mut from_node, &mut to_tool)).0
    };
    let export = ["export", "SELECT * FROM t", "t.csv", "--dsn", &dsn];
    let (said, is_replaced) = patiently(async { tokio::join!(tool(&cluster, &export), replace_before_the_copy) }).await;
    assert!(said.is_ok() && is_replaced, "{said:?}");
    assert_eq!(fs::read_to_string(cluster.dir().join("t.csv")).unwrap(), "amount\n100\n");
}

#[tokio::test]
async fn a_url_without_a_port_takes_that_of_the_environment() {
    let cluster = Cluster::start(1).await;
    let node = cluster.node(1);
    let (host, port) = node.sql.split_once(':').unwrap();
    for (file, dsn, variable) in [("a.csv", node.dsn.replace(&node.sql, host), port), ("b.csv", node.dsn.clone(), "1")]
    {
        let mut command = shardline();
        command.args(["export", "SELECT 1", file, "--dsn", &dsn]).env("PGPORT", variable).current_dir(cluster.dir());
        let output = command.output().await.unwrap();
        assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    }
}

#[tokio::test]
async fn a_column_that_is_created_for_integers_and_decimals_holds_both() {
    let cluster = Cluster::start(1).await;
    tool(&cluster, &["export", "SELECT 1000000::bigint AS x", "whole.parquet"]).await.unwrap();
    tool(&cluster, &["export", "SELECT 1.25::numeric(5,2) AS x", "decimal.parquet"]).await.unwrap();
    tool(&cluster, &["export", "SELECT 12345.5::numeric(6,1) AS x", "other.parquet"]).await.unwrap();
    tool(&cluster, &["export", "SELECT 0.5::numeric(38,30) AS x", "fine.parquet"]).await.unwrap();
    let client = cluster.connect(1).await;
    for (table, first, second, sum) in [
        ("a", "whole", "decimal", "1000001.25"),
        ("b", "decimal", "other", "12346.75"),
        ("c", "fine", "whole", "1000000.5"),
    ] {
        tool(&cluster, &["load", table, &format!("{first}.parquet"), &format!("{second}.parquet"), "--create"])
            .await
            .unwrap();
        assert_eq!(client.row(&format!("SELECT sum(x) = {sum} FROM {table}")).await, "t");
    }
}

/// Loads `text` into the table `t`.
async fn load_text(cluster: &Cluster, text: impl AsRef<[u8]>, options: &str) -> Result<String, String> {
    put(cluster, "t.csv", text);
    tool(cluster, &Vec::from_iter(["load", "t", "t.csv"].into_iter().chain(options.split_whitespace()))).await
}

#[tokio::test]
async fn a_list_without_a_header_keeps_what_looks_like_a_delimiter() {
    let cluster = Cluster::start(1).await;
    let client = cluster.connect(1).await;
    client.run("CREATE TABLE t (line text)").await;
    for (text, options) in [("a;b\nc;d\n", ""), ("a|\nb\n", ""), ("a\tb\n", ""), ("sep=;\nx\n", "--skip 0")] {
        load_text(&cluster, text, &format!("--no-header --truncate {options}")).await.unwrap();
        assert_eq!(client.rows("TABLE t ORDER BY 1").await, Vec::from_iter(text.lines()));
    }
    assert!(load_text(&cluster, "sep=;\nx\n", "--no-header").await.unwrap_err().contains("--skip 0"));
    load_text(&cluster, "sep=;\nx,y\n", "--no-header --truncate --skip 1").await.unwrap();
    assert_eq!(client.rows("TABLE t").await, ["x,y"]);

    tool(&cluster, &["export", "SELECT chr(65279) || 'x'", "marked.csv", "--no-header"]).await.unwrap();
    tool(&cluster, &["load", "t", "marked.csv", "--no-header", "--truncate"]).await.unwrap();
    assert_eq!(client.rows("TABLE t").await, ["\u{feff}x"]);
}

#[tokio::test]
async fn a_type_that_was_guessed_from_one_file_changes_no_value_of_the_next() {
    let cluster = Cluster::start(1).await;
    let client = cluster.connect(1).await;
    let cases = [
        ("10.5", "19.99", "20.0"),
        ("12345", "01234", "1234"),
        ("1e3", "9007199254740993", "9.007199254740992e+15"),
        ("2024-03-01", "2024-03-02 10:30", "2024-03-02"),
        ("2024-03-01 10:00", "2024-03-02 10:00+02", "2024-03-02 10:00:00"),
        ("2024-03-01 10:00Z", "2024-03-02 10:00:00.1234567Z", "2024-03-02 10:00:00.123457+00"),
    ];
    for (first, next, coerced) in cases {
        load_text(&cluster, format!("x\n{first}\n"), "--create").await.unwrap();
        let complaint = load_text(&cluster, format!("x\n{first}\n{next}\n"), "").await.unwrap_err();
        assert!(complaint.contains("line 3, column x") && complaint.contains("--coerce"), "{complaint}");
        load_text(&cluster, format!("x\n{next}\n"), "--truncate --coerce").await.unwrap();
        assert_eq!(client.rows("TABLE t").await, [coerced]);
        client.run("DROP TABLE t").await;
    }
    client.run("CREATE TABLE t (x numeric(9,1))").await;
    load_text(&cluster, "x\n19.99\n", "").await.unwrap();
    assert_eq!(client.row("TABLE t").await, "20.0");
}

#[tokio::test]
async fn a_file_as_a_spreadsheet_saves_it_gives_the_clean_rows_or_names_the_option_that_does() {
    let cluster = Cluster::start(1).await;
    let client = cluster.connect(1).await;
    let clean = "id,city,amount,day\n1,Malmö,1234.50,2024-02-03\n2,Lima,7.25,2024-12-31\n";
    let dated = |first, second| clean.replace("2024-02-03", first).replace("2024-12-31", second).into_bytes();
    let cases: [(Vec<u8>, _); _] = [
        (clean.replace(',', ";").replace("city", "CITY").into(), ""),
        (clean.replace(',', ", ").replace('\n', "\r").into(), ""),
        (clean.replace('\n', ",\r\n  \r\n").into(), ""),
        (dated("03.02.2024", "31.12.2024"), ""),
        (dated("2/3/2024", "12/31/2024"), ""),
        (dated("3 Feb 2024", "\"Dec 31, 2024\""), ""),
        (dated("03/02/24", "31/12/24"), "--date-order dmy"),
        (format!("Sales,,,\n,,,\n{clean}").into(), "--skip 2"),
        (format!("{clean},,,\n").into(), "--empty-rows skip"),
        (clean.chars().map(|letter| letter as u8).collect(), "--encoding latin1"),
        (format!("\u{feff}{clean}").encode_utf16().flat_map(u16::to_le_bytes).collect(), "--encoding utf-16le"),
        (clean.replace(',', ";").replace('.', ",").replace("1234", "1.234").into(), "--decimal-comma"),
    ];
    for (text, options) in cases {
        if let Some(option) = options.split_whitespace().next() {
            let complaint = load_text(&cluster, &text, "--create").await.unwrap_err();
            assert!(complaint.contains(option), "{complaint}");
        }
        for how in ["--create", "--truncate"] {
            load_text(&cluster, &text, &format!("{how} {options}")).await.unwrap();
            let rows = client.rows("SELECT * FROM t ORDER BY id").await;
            assert_eq!(rows, ["1|Malmö|1234.50|2024-02-03", "2|Lima|7.25|2024-12-31"], "{}", text.escape_ascii());
        }
        client.run("DROP TABLE t").await;
    }

    let refused = [
        (dated("03/02/2024", "01/12/2024"), "", "line 2, column day"),
        (dated("13/02/2024", "12/31/2024"), "", "the other order"),
        (format!("{clean}Total,,1241.75,\n").into(), "", "a row of totals"),
        (b"a\n\x81 \n".into(), "--encoding shift_jis", "not in Shift_JIS"),
    ];
    for (text, options, expected) in refused {
        let complaint = load_text(&cluster, text, &format!("--create {options}")).await.unwrap_err();
        assert!(complaint.contains(expected), "{complaint}");
    }

    let long = "É".repeat(40);
    load_text(&cluster, format!("{long}a,{long}b\n1,12\" x 5\"\n,\n"), "--create --empty-rows keep").await.unwrap();
    let query = format!("SELECT {}, {}_2 FROM t ORDER BY 1", "é".repeat(31), "é".repeat(30));
    assert_eq!(client.rows(&query).await, ["1|12\" x 5\"", "NULL|NULL"]);
}

#[tokio::test]
async fn libpqs_variables_are_heeded_or_refused_by_name() {
    let cluster = Cluster::start(1).await;
    let (node, client) = (cluster.node(1), cluster.connect(1).await);
    client.run("CREATE SCHEMA dev; CREATE TABLE dev.t AS SELECT 1 AS id; CREATE TABLE t AS SELECT 2 AS id").await;
    put(&cluster, "t.csv", "id\n3\n");
    put(&cluster, "ca.pem", "");
    let load = async |dsn: &str, options: &[&str], variable: &str| {
        let mut command = shardline();
        command.args(["load", "t", "t.csv", "--truncate", "--dsn", dsn]).args(options).current_dir(cluster.dir());
        let output =
            command.env("PGOPTIONS", "-c search_path=dev").envs(variable.split_once('=')).output().await.unwrap();
        if output.status.success() { Ok(()) } else { Err(String::from_utf8(output.stderr).unwrap()) }
    };
    let host = node.sql.split_once(':').unwrap().0;
    load(&node.dsn.replace(host, "node.invalid"), &[], &format!("PGHOSTADDR={host}")).await.unwrap();
    assert_eq!(client.row("SELECT (TABLE dev.t), (TABLE public.t)").await, "3|2");

    let refused = [
        ("PGSERVICE=dev", "PGSERVICE"),
        ("PGSSLCRL=revoked.pem", "PGSSLCRL"),
        ("PGGSSENCMODE=require", "PGGSSENCMODE"),
        ("PGSSLMODE=verify_full", "PGSSLMODE"),
        ("PGSSLMODE=verify-full", "TLS"),
        ("PGREQUIRESSL=1", "TLS"),
        ("PGCHANNELBINDING=require", "channel binding"),
    ];
    for (variable, expected) in refused {
        let complaint = load(node.dsn.split('?').next().unwrap(), &[], variable).await.unwrap_err();
        assert!(complaint.contains(expected), "{variable}: {complaint}");
    }
    for mode in ["prefer", "allow", "disable"] {
        let plain = node.dsn.split('?').next().unwrap();
        for (dsn, variable) in
            [(format!("{plain}?sslmode={mode}"), String::new()), (plain.into(), format!("PGSSLMODE={mode}"))]
        {
            assert!(load(&dsn, &["--ca", "ca.pem"], &variable).await.unwrap_err().contains("TLS"));
        }
    }
}
