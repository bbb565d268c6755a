//! What a commit must not use up, or share with others.

use memory::HeldDescriptor;
use timeouts::Deadline;
use transport::Service;

use super::*;
use crate::load::Load;

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn asking_a_silent_leader_who_is_down_takes_nothing_from_the_statements_time() {
    let cluster = Cluster::start(1, hashed()).await;
    let (node, deadline) = (&cluster.nodes[0], Deadline::default());
    node.0.transport.serve(Service::Heartbeat, |_, channel| async move {
        let _open = channel;
        std::future::pending().await
    });
    let (left, asking) = (deadline.left(), node.until_out_of_reach(vec![node.0.me]));
    let _ = tokio::time::timeout(Duration::from_secs(4), deadline.clone().within(asking)).await;
    assert_eq!(deadline.left(), left);
}

/// Descriptors are counted for the whole process, so this runs itself again in one of its own.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_commit_compares_its_deletions_although_others_hold_many_files() {
    const ALONE: &str = "SHARDLINE_TEST_ALONE";
    if std::env::var_os(ALONE).is_none() {
        let mut alone = std::process::Command::new("sh");
        alone.args(["-c", "ulimit -Sn 256 && exec \"$0\" \"$1\""]).arg(std::env::current_exe().unwrap());
        let output = alone.arg("a_commit_compares_its_deletions_although").env(ALONE, "").output().unwrap();
        let said = String::from_utf8_lossy(&output.stdout);
        return assert!(output.status.success() && said.contains("1 passed"), "{said}");
    }
    let cluster = Cluster::start(1, Distribution::Replicated).await;
    let (node, account) = (&cluster.nodes[0], cluster.governor.account());
    let (loaded, pin) = (cluster.load(0, 0..100).await.remove(0), node.0.catalog.pin().await.unwrap());
    let delete = async |numbers: [i64; 2]| {
        let columns = [[loaded.ids.first.write as i64; 2], numbers, [loaded.hashes.0 as i64; 2]];
        let columns = columns.map(|values| Arc::new(Int64Array::from(values.to_vec())) as ArrayRef).to_vec();
        let intent = node.0.catalog.begin_write().await?;
        let mut load = Load::new(node, pin.snapshot(), &cluster.table, intent.id(), &account);
        load.put(SegmentKind::Deletions, &RecordBatch::try_new(schema_of([Type::BigInt; 3]), columns)?).await?;
        let writes = vec![(cluster.table.clone(), load.finish().await?)];
        node.commit(&intent, pin.snapshot().version(), writes, Vec::new()).await
    };
    delete([0, 9]).await.unwrap();
    let _of_hung_reads = Vec::from_iter((0..8).map(|_| node.0.account.descriptor().unwrap()));
    let _of_clients = Vec::from_iter((0..160).map(|_| HeldDescriptor::default()));
    delete([3, 5]).await.unwrap();
}
