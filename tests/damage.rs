//! Bytes that a disk changes while a statement's rows wait on it.

use std::{fs, os::unix::fs::FileExt};

use crate::{harness::Cluster, memory::SMALLEST};

#[tokio::test]
async fn an_answer_that_is_damaged_in_its_spill_file_ends_in_an_error() {
    let cluster = Cluster::start_with(1, SMALLEST).await;
    let (client, node) = (cluster.connect(1).await, cluster.node(1));
    client.run("DECLARE c CURSOR WITH HOLD FOR SELECT n::bigint, -n::bigint FROM generate_series(1, 3000000) n").await;
    let links = fs::read_dir(format!("/proc/{}/fd", node.pid)).unwrap().flatten().map(|entry| entry.path());
    let spills =
        links.filter(|link| fs::read_link(link).is_ok_and(|target| target.starts_with(node.data.join("spill"))));
    let files: Vec<_> = spills.map(|link| fs::File::options().read(true).write(true).open(link).unwrap()).collect();
    assert!(!files.is_empty(), "the answer has not spilled");
    for file in files {
        let (offset, mut byte) = (file.metadata().unwrap().len() / 48 * 16, [0]);
        file.read_exact_at(&mut byte, offset).unwrap();
        file.write_all_at(&[byte[0] ^ 1], offset).unwrap();
    }
    assert_eq!(client.state("FETCH ALL FROM c").await, "58030");
}
