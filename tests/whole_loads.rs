//! A load takes every row and column of its source, or fails. The parts of a table add up to it.

use std::{ffi::OsStr, fs, os::unix::ffi::OsStrExt, os::unix::fs::symlink};

use futures::TryStreamExt;
use tokio::{
    io::{AsyncBufReadExt, AsyncWriteExt, BufReader},
    net::{TcpListener, TcpStream},
};

use crate::{
    files::{put, tool},
    harness::{Client, Cluster, eventually, shardline},
};

#[tokio::test]
async fn odd_names_are_loaded_and_a_link_to_nowhere_is_refused() {
    let cluster = Cluster::start(1).await;
    for name in ["in/a.csv", "in/store#12", "in/new\nline", "in/100%25", "volume/b.csv"] {
        put(&cluster, name, "id\n1\n");
    }
    fs::write(cluster.dir().join("in").join(OsStr::from_bytes(b"\xff")), "id\n1\n").unwrap();
    symlink("../volume", cluster.dir().join("in/2023")).unwrap();
    let said = tool(&cluster, &["load", "t", "in", "--create", "--format", "csv"]).await.unwrap();
    assert!(said.contains("Loaded 6 rows"), "{said}");
    fs::remove_dir_all(cluster.dir().join("volume")).unwrap();
    let complaint = tool(&cluster, &["load", "t", "in", "--truncate", "--format", "csv"]).await.unwrap_err();
    assert!(complaint.contains("in/2023"), "{complaint}");
}

#[tokio::test]
async fn a_partition_s_column_is_not_lost_however_it_is_named() {
    let cluster = Cluster::start(1).await;
    cluster.connect(1).await.run("CREATE TABLE t (id integer, year integer); CREATE TABLE bare (id integer)").await;
    put(&cluster, "lake/year=2024/day/a.csv", "id\n1\n");
    symlink("lake/year=2024", cluster.dir().join("link")).unwrap();
    for source in ["lake/year=2024", "lake/year=2024/", "lake/year=2024/day", "lake/year=2024/day/a.csv"] {
        tool(&cluster, &["load", "t", source]).await.unwrap();
    }
    let complaint = tool(&cluster, &["load", "t", "link"]).await.unwrap_err();
    assert!(complaint.contains("\"year\" only in its folder's name"), "{complaint}");
    tool(&cluster, &["load", "new", "lake/year=2024", "--create"]).await.unwrap();
    assert_eq!(cluster.connect(1).await.rows("SELECT * FROM t UNION ALL SELECT * FROM new").await, ["1|2024"; 5]);
    put(&cluster, "mixed/a.csv", "id\n1\n");
    put(&cluster, "mixed/_day=1/a.csv", "id\n1\n");
    tool(&cluster, &["load", "bare", "mixed"]).await.unwrap_err();
    tool(&cluster, &["load", "bare", "lake/year=2024/day/a.csv"]).await.unwrap();
}

#[tokio::test]
async fn a_link_does_not_lead_into_a_table_with_a_log() {
    let cluster = Cluster::start(1).await;
    for name in ["sales/_delta_log/0.json", "sales/day/a.csv", "by_file/b.csv", "by_folder/b.csv", "outside/a.csv"] {
        put(&cluster, name, "id\n1\n");
    }
    symlink("../sales/day/a.csv", cluster.dir().join("by_file/a.csv")).unwrap();
    symlink("../sales/day", cluster.dir().join("by_folder/day")).unwrap();
    symlink("../outside", cluster.dir().join("sales/moved")).unwrap();
    for source in ["by_file", "by_folder", "sales/moved"] {
        let complaint = tool(&cluster, &["load", "t", source, "--create"]).await.unwrap_err();
        assert!(complaint.contains("sales is a Delta Lake table"), "{complaint}");
    }
}

#[tokio::test]
async fn what_would_lose_or_double_rows_is_refused() {
    let cluster = Cluster::start(1).await;
    cluster.connect(1).await.run("CREATE TABLE t (id integer, name text)").await;
    put(&cluster, "quotes.tsv", "id\tname\n1\t\"pipe\n2\tnut\n3\t5\" nail\n");
    put(&cluster, "inches.tsv", "id\tname\n1\t12\" pipe\n2\tnut\n3\t5\" nail\n");
    put(&cluster, "empty.csv.gz", "");
    for name in ["days/monday/a.csv", "stream/a.csv", "stream/_spark_metadata/0"] {
        put(&cluster, name, "id\n1\n");
    }
    symlink("monday", cluster.dir().join("days/latest")).unwrap();
    let cases: [(&[&str], _); 5] = [
        (&["quotes.tsv"], "quotes.tsv, line 2: a field begins with a quote"),
        (&["empty.csv.gz"], "cut short"),
        (&["days"], "days/latest/a.csv would be loaded twice"),
        (&["days/monday", "days/monday/a.csv"], "loaded twice"),
        (&["stream"], "a Spark stream"),
    ];
    for (sources, expected) in cases {
        let complaint = tool(&cluster, &[&["load", "t"], sources].concat()).await.unwrap_err();
        assert!(complaint.contains(expected), "{complaint}");
    }
    tool(&cluster, &["load", "t", "inches.tsv"]).await.unwrap();
    assert_eq!(cluster.connect(1).await.rows("SELECT name FROM t ORDER BY id").await, ["12\" pipe", "nut", "5\" nail"]);
}

#[tokio::test]
async fn data_under_a_hidden_name_is_not_passed_over_in_silence() {
    let cluster = Cluster::start(1).await;
    for name in ["in/a.csv", "in/_2024.csv", "in/_old/a.csv", "in/_SUCCESS", "in/.a.csv.crc"] {
        put(&cluster, name, "id\n1\n");
    }
    let mut load = shardline();
    let output = load.args(["load", "t", "in", "--create", "--dry-run"]).current_dir(cluster.dir()).output().await;
    let said = String::from_utf8(output.unwrap().stderr).unwrap();
    assert!(said.contains("passed over in/_2024.csv and 1 more"), "{said}");
}

/// Answers one request to a bucket called `lake` that has these objects.
async fn serve(stream: TcpStream, objects: &[(&str, &str)]) -> std::io::Result<()> {
    let mut lines = BufReader::new(stream).lines();
    let request = lines.next_line().await?.unwrap_or_default().replace("%2F", "/");
    while lines.next_line().await?.is_some_and(|line| !line.is_empty()) {}
    let target = request.split(' ').nth(1).unwrap_or_default();
    let found = objects.iter().find(|(name, _)| target == format!("/lake/{name}")).map(|(_, body)| body.to_string());
    let listed = target.split(['?', '&']).find_map(|part| part.strip_prefix("prefix=")).map(|prefix| {
        let entry = |(name, body): &(&str, &str)| {
            let (bytes, time) = (body.len(), "<LastModified>2024-01-01T00:00:00Z</LastModified>");
            format!("<Contents><Key>{name}</Key><Size>{bytes}</Size>{time}</Contents>")
        };
        let entries: String = objects.iter().filter(|(name, _)| name.starts_with(prefix)).map(entry).collect();
        format!("<ListBucketResult>{entries}</ListBucketResult>")
    });
    let is_get = request.starts_with("GET");
    let status = if listed.is_none() && found.is_none() {
        404
    } else if listed.is_none() && is_get {
        206
    } else {
        200
    };
    let body = listed.or(found).unwrap_or_default();
    let (bytes, body) = (body.len(), if is_get { &body[..] } else { "" });
    let range = format!("content-range: bytes 0-{}/{bytes}", bytes.saturating_sub(1));
    let answer =
        format!("HTTP/1.1 {status} S\r\nconnection: close\r\ncontent-length: {bytes}\r\n{range}\r\n\r\n{body}");
    lines.get_mut().write_all(answer.as_bytes()).await
}

#[tokio::test]
async fn an_object_does_not_hide_the_folder_of_its_name() {
    let (cluster, bucket) = (Cluster::start(1).await, TcpListener::bind("127.0.0.1:0").await.unwrap());
    let endpoint = format!("http://{}", bucket.local_addr().unwrap());
    let objects = &[
        ("marked.csv", ""),
        ("marked.csv/a.csv", "id\n1\n2\n"),
        ("both.csv", "id\n1\n"),
        ("both.csv/a.csv", "id\n1\n2\n"),
    ];
    tokio::spawn(async move {
        while let Ok((stream, _)) = bucket.accept().await {
            tokio::spawn(serve(stream, objects));
        }
    });
    cluster.connect(1).await.run("CREATE TABLE t (id integer)").await;
    let two = "Loaded 2 rows";
    for (source, expected) in
        [("marked.csv/", two), ("marked.csv", two), ("both.csv/", two), ("both.csv", "both a file and")]
    {
        let mut load = shardline();
        load.args(["load", "t", &format!("s3://lake/{source}"), "--dsn", &cluster.node(1).dsn]);
        let output = load.env("AWS_SKIP_SIGNATURE", "true").env("AWS_ENDPOINT_URL", &endpoint).output().await.unwrap();
        let said = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
        assert!(said.contains(expected), "{source}: {said}");
    }
}

async fn part(client: &Client, number: usize) -> Vec<u32> {
    let rows = client.copy_out(&format!("COPY t (n) TO STDOUT (PART '{number}/5')")).await.unwrap();
    let text = String::from_utf8(rows.map_ok(Vec::from).try_concat().await.unwrap()).unwrap();
    text.lines().map(|line| line.parse().unwrap()).collect()
}

#[tokio::test]
async fn the_parts_of_a_table_add_up_across_a_split() {
    let cluster = Cluster::start(1).await;
    let client = cluster.connect(1).await;
    client.run("CREATE TABLE t (n integer, a text, b integer) DISTRIBUTED BY (b, a)").await;
    client.run("INSERT INTO t SELECT n, n::text, nullif(n % 7, 0) FROM generate_series(1, 5000) AS n").await;
    let shards = async || client.row("SELECT count(DISTINCT shard) FROM shardline.shards").await;
    let (mut all, before) = ([part(&client, 1).await, part(&client, 2).await].concat(), shards().await);
    cluster.launcher("add --nodes 3").await;
    eventually("a shard is split", async || shards().await != before).await;
    for number in 3..=5 {
        all.extend(part(&client, number).await);
    }
    all.sort_unstable();
    assert!(all.into_iter().eq(1..=5000));
}
