//! What a build does with the files and the nodes of another build.

use std::{
    collections::BTreeMap,
    fs,
    path::{Path, PathBuf},
    process::Stdio,
};

use model::format::{CATALOG, SEGMENT};
use tokio::{
    io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader},
    net::TcpListener,
};

use crate::harness::{Cluster, patiently, shardline};

pub fn files_in(path: &Path) -> BTreeMap<PathBuf, Vec<u8>> {
    match fs::read_dir(path) {
        Ok(entries) => entries.flat_map(|entry| files_in(&entry.unwrap().path())).collect(),
        Err(_) => [(path.into(), fs::read(path).unwrap())].into(),
    }
}

#[tokio::test]
async fn a_directory_of_another_version_is_refused_and_left_as_it_is() {
    let cluster = Cluster::on_files(1).await;
    cluster.connect(1).await.run("CREATE TABLE t AS SELECT generate_series AS id FROM generate_series(1, 100)").await;
    cluster.launcher("down").await;
    let data = cluster.node(1).data;
    let identity = data.join("catalog/identity");
    let sound = fs::read(&identity).unwrap();
    let body = &sound[CATALOG.header().len() + SEGMENT.header().len()..sound.len() - 4];
    let cases = [
        (format!("shardline catalog format 9999\n{}", SEGMENT.header()), "is in version 9999 of the catalog format"),
        (format!("{}shardline segment format 9999\n", CATALOG.header()), "is in version 9999 of the segment format"),
        (String::new(), "is from before the catalog format had versions"),
    ];
    for (headers, complaint) in cases {
        let bytes = [headers.as_bytes(), body].concat();
        fs::write(&identity, [&bytes[..], &crc32fast::hash(&bytes).to_le_bytes()].concat()).unwrap();
        let before = files_in(&data);
        let error = cluster.try_launcher("up").await.unwrap_err();
        assert!(error.contains(complaint), "{error}");
        assert!(files_in(&data) == before);
    }
    fs::write(&identity, sound).unwrap();
    cluster.launcher("up").await;
    assert_eq!(cluster.connect(1).await.row("SELECT count(*) FROM t").await, "100");
}

#[tokio::test]
async fn the_launcher_refuses_a_cluster_of_another_version() {
    let cluster = Cluster::unstarted_on_files();
    for (text, complaint) in [(r#"{"format": 9999}"#, "version 9999 of the launcher format"), ("{}", "from before")] {
        fs::write(cluster.dir().join("cluster.json"), text).unwrap();
        let error = cluster.try_launcher("up --nodes 1 --port 0").await.unwrap_err();
        assert!(error.contains(complaint), "{error}");
        assert_eq!(fs::read_to_string(cluster.dir().join("cluster.json")).unwrap(), text);
    }
}

/// `hostile::peers` has the other end.
#[tokio::test]
async fn a_node_that_is_refused_for_its_version_says_so() {
    let (cluster, other) = (Cluster::on_files(1).await, TcpListener::bind("127.0.0.1:0").await.unwrap());
    cluster.launcher("down").await;
    let (free, address) = (cluster.node(1), other.local_addr().unwrap().to_string());
    let mut node = shardline();
    node.args(["node", "--listen", &free.listen, "--sql", &free.sql, "--join", &address, "--data"]);
    let mut node = node.arg(cluster.dir().join("new")).stderr(Stdio::piped()).spawn().unwrap();

    let (mut stream, _) = patiently(other.accept()).await.unwrap();
    stream.read_exact(&mut [0; 19]).await.unwrap();
    stream.write_all(&[[15, 2], 9999_u16.to_be_bytes()].concat()).await.unwrap();
    let complaint = format!("cannot work with the node at {address}: its build speaks version 9999 of the wire format");
    let mut log = BufReader::new(node.stderr.take().unwrap()).lines();
    patiently(async { while !log.next_line().await.unwrap().unwrap().contains(&complaint) {} }).await;
}
