//! `shardline recover`, after all voters have been destroyed under load. The simulation has the harder cases.

use std::sync::atomic::{AtomicU64, Ordering::SeqCst};

use crate::harness::{Client, Cluster, eventually, shardline};

async fn recover(cluster: &Cluster, number: usize, options: &[&str]) -> Result<String, String> {
    let mut command = shardline();
    let output =
        command.args(["recover", "--data"]).arg(cluster.node(number).data).args(options).output().await.unwrap();
    let text = |bytes| String::from_utf8(bytes).unwrap();
    if output.status.success() { Ok(text(output.stdout)) } else { Err(text(output.stderr)) }
}

#[tokio::test]
async fn the_catalog_outlives_its_voters() {
    const DUE_ROWS: u64 = 50;
    const ON_VOTERS_ALONE: &str = "SELECT count(*) FROM (SELECT FROM shardline.shards JOIN shardline.nodes USING (node) \
        WHERE shards.state = 'ready' GROUP BY shard HAVING bool_and(is_voter)) alone";
    let cluster = Cluster::start_with(10, "--memory 128MiB --threads 1").await;
    let client = cluster.connect(10).await;
    client.run("CREATE TABLE old AS SELECT n FROM generate_series(1, 200000) n; CREATE TABLE new (n bigint)").await;
    eventually("each shard has a replica on another node", async || client.row(ON_VOTERS_ALONE).await == "0").await;
    let numbers = async |condition: &str| {
        let rows =
            client.rows(&format!("SELECT substr(node, 2) FROM shardline.nodes WHERE {condition} ORDER BY id")).await;
        Vec::from_iter(rows.iter().map(|number| number.parse::<usize>().unwrap()))
    };
    // The standbys are those of the others that joined first.
    let (voters, others) = (numbers("is_voter").await, numbers("NOT is_voter").await);
    let (standby, client) = (others[0], cluster.connect(others[4]).await);

    let acknowledged = AtomicU64::new(0);
    let write = async {
        while client.simple_query(&format!("INSERT INTO new VALUES ({})", acknowledged.load(SeqCst) + 1)).await.is_ok()
        {
            acknowledged.fetch_add(1, SeqCst);
        }
        std::future::pending().await
    };
    let destroy = async {
        eventually("rows are written", async || acknowledged.load(SeqCst) >= DUE_ROWS).await;
        let now = chrono::Utc::now().to_rfc3339_opts(chrono::SecondsFormat::Millis, true);
        let is_later = |report: String| {
            report.contains("0 of 40 shards")
                && report.split("acknowledged before ").nth(1).is_some_and(|time| *time > *now)
        };
        eventually("the copy has them", async || recover(&cluster, standby, &[]).await.is_ok_and(is_later)).await;
        assert!(recover(&cluster, standby, &["--confirm"]).await.unwrap_err().contains("another node is running"));
        cluster.kill([standby]).await;
        assert!(recover(&cluster, standby, &["--confirm"]).await.unwrap_err().contains("still listens"));
        cluster.kill(voters.clone()).await;
    };
    tokio::select! {
        () = write => {}
        () = destroy => {}
    }
    voters[1..].iter().for_each(|&voter| std::fs::remove_dir_all(cluster.node(voter).data).unwrap());
    assert!(recover(&cluster, others[4], &["--confirm"]).await.is_err());
    let listen = |number| cluster.node(number).listen;
    let mut gone = shardline();
    gone.args(["gone", &listen(voters[0]), "--node", &listen(others[4]), "--secret-file"])
        .arg(cluster.dir().join("secret"));
    assert!(String::from_utf8(gone.output().await.unwrap().stderr).unwrap().contains("shardline recover"));

    recover(&cluster, standby, &["--confirm"]).await.unwrap();
    cluster.launcher(&format!("restart --node n{standby}")).await;
    for &number in &others {
        let serves = async || match Client::connect(&cluster.node(number).dsn).await {
            Ok(client) => client.simple_query("SELECT count(*) FROM old").await.is_ok(),
            Err(_) => false,
        };
        eventually("the other nodes follow by themselves", serves).await;
    }
    let client = cluster.connect(others[4]).await;
    assert_eq!(client.row("SELECT count(*), sum(n) FROM old").await, "200000|20000100000");
    let is_a_prefix =
        format!("SELECT count(*) = max(n) AND count(DISTINCT n) = max(n) AND max(n) >= {DUE_ROWS} FROM new");
    assert_eq!(client.row(&is_a_prefix).await, "t");
    client.run("CREATE TABLE later AS SELECT * FROM old JOIN new USING (n)").await;
    eventually("it has five voters", async || {
        client.row("SELECT count(*) FROM shardline.nodes WHERE is_voter").await == "5"
    })
    .await;

    let (restart, catalog) = (format!("restart --node n{}", voters[0]), cluster.node(voters[0]).data.join("catalog"));
    assert!(cluster.try_launcher(&restart).await.unwrap_err().contains("was one of its voters"));
    ["voter.redb", "voter.wal"].into_iter().for_each(|name| std::fs::remove_file(catalog.join(name)).unwrap());
    cluster.launcher(&restart).await;
    assert_eq!(cluster.connect(voters[0]).await.row("SELECT count(*) FROM old").await, "200000");
}

#[tokio::test]
async fn a_recovery_is_refused_beside_a_voter_that_the_copy_does_not_list_and_names_what_it_loses() {
    let cluster = Cluster::start_with(6, "--memory 128MiB --threads 1").await;
    let client = cluster.connect(1).await;
    client.run("CREATE TABLE orders AS SELECT n FROM generate_series(1, 200000) n").await;
    let voters = async |client: &Client| {
        let rows = client.rows("SELECT substr(node, 2) FROM shardline.nodes WHERE is_voter ORDER BY id").await;
        Vec::from_iter(rows.iter().map(|number| number.parse::<usize>().unwrap()))
    };
    eventually("it has five voters", async || voters(&client).await.len() == 5).await;
    let first = voters(&client).await;
    let standby = (1..=6).find(|number| !first.contains(number)).unwrap();
    let names_it = |report: String| report.contains("The table orders loses");
    eventually("the copy has the table", async || recover(&cluster, standby, &[]).await.is_ok_and(names_it)).await;

    cluster.launcher("add --nodes 1").await;
    let now = chrono::Utc::now().to_rfc3339_opts(chrono::SecondsFormat::Millis, true);
    client.run("CREATE TABLE later (n int)").await;
    let is_later = |report: String| report.split("acknowledged before ").nth(1).is_some_and(|time| *time > *now);
    eventually("the copy lists it", async || recover(&cluster, standby, &[]).await.is_ok_and(is_later)).await;
    cluster.kill([standby]).await;
    client.run(&format!("DRAIN NODE 'n{}'", first[4])).await;
    let seventh = cluster.connect(7).await;
    eventually("the seventh votes", async || voters(&seventh).await.contains(&7)).await;
    cluster.kill(first).await;
    assert!(recover(&cluster, standby, &["--confirm"]).await.unwrap_err().contains("n7 still listens"));

    std::fs::remove_file(cluster.node(standby).data.join("secret-path")).unwrap();
    assert!(recover(&cluster, standby, &["--confirm"]).await.unwrap_err().contains("--secret-file"));
    cluster.kill([7]).await;
    recover(&cluster, standby, &["--confirm"]).await.unwrap();
}
