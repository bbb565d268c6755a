//! A voter's file is damaged, out of reach, or another's.

use std::{fs, os::unix::fs::FileExt, path::Path, time::Duration};

use catalog_state::Change;
use futures::future::join_all;
use model::SqlState;
use tokio::time::timeout;

use super::cluster::{Cluster, eventually, patiently};
use crate::Start;

/// Changes one bit wherever the file has this text.
fn flip(path: &Path, text: &[u8]) {
    let (bytes, file) = (fs::read(path).unwrap(), fs::File::options().write(true).open(path).unwrap());
    let places = Vec::from_iter((0..bytes.len()).filter(|&at| bytes[at..].starts_with(text)));
    assert!(!places.is_empty());
    places.into_iter().for_each(|at| file.write_all_at(&[text[0] ^ 1], at as u64).unwrap());
}

/// Writes more than a voter caches, so that it has to read its file.
async fn crowd_out(cluster: &Cluster, node: usize, table: model::TableId) {
    for round in 0..12 {
        let (catalog, statistics) = (cluster.node(node), vec![round; 300_000].into());
        let intent = catalog.begin_write().await.unwrap();
        catalog.commit(&intent, vec![Change::SetStatistics { table, statistics }]).await.unwrap();
    }
}

#[tokio::test]
async fn a_founder_that_loses_its_file_while_it_runs_founds_no_second_catalog() {
    let mut cluster = Cluster::start(3).await;
    let table = cluster.create_table(1, "orders").await;
    crowd_out(&cluster, 1, table.id).await;
    let file = fs::File::options().write(true).open(cluster.dir(0).join("voter.redb")).unwrap();
    eventually(async || {
        let is_set_aside = cluster.dir(0).join("voter.damaged").exists();
        file.write_all_at(&vec![0; file.metadata().unwrap().len() as usize], 0).unwrap();
        let _ = cluster.node(1).reserve_table_id().await;
        is_set_aside
    })
    .await;
    let version = cluster.load(1, &table).await.unwrap();
    eventually(async || cluster.node(0).own_state_reaches(version).await).await;
    cluster.stop(2).await;
    assert_eq!(cluster.count(0, &table).await.unwrap(), 12);
}

#[tokio::test]
async fn a_bit_that_flips_under_a_running_voter_is_not_sent_to_another() {
    let mut cluster = Cluster::start(3).await;
    let (other, leader) = (cluster.create_table(0, "other").await, cluster.leader().await);
    let away = (leader + 1) % 3;
    cluster.stop(away).await;
    let (table, statistics) = (cluster.create_table(leader, "orders").await.id, "a text that flips ".repeat(3000));
    let change = Change::SetStatistics { table, statistics: statistics.clone().into() };
    cluster.node(leader).commit(&cluster.node(leader).begin_write().await.unwrap(), vec![change]).await.unwrap();
    crowd_out(&cluster, leader, other.id).await;
    let leader = cluster.leader().await;
    flip(&cluster.dir(leader).join("voter.redb"), b"a text that flips");
    cluster.restart(&[away]).await;
    let (catalog, version) = (cluster.node(away), cluster.node(away).latest().version());
    eventually(async || catalog.own_state_reaches(version).await).await;
    assert!(catalog.own_statistics(table).await == Some(statistics.into()));
}

#[tokio::test]
async fn a_lone_node_refuses_a_damaged_last_commit_and_leaves_its_file() {
    let mut cluster = Cluster::start(1).await;
    // As a kill leaves it. Closing the database would add a transaction.
    cluster.create_table(0, "the_last_commit").await;
    let paused = cluster.pause(0);
    let killed = cluster.copy_disk(0);
    drop(paused);
    cluster.stop(0).await;
    cluster.restore_disk(0, &killed);
    flip(&cluster.dir(0).join("voter.wal"), b"the_last_commit");
    let error = cluster.open(0, Start::Alone).await.err().unwrap();
    assert_eq!(error.state, SqlState::DATA_CORRUPTED, "{error}");
    assert!(["voter.redb", "voter.wal"].iter().all(|name| cluster.dir(0).join(name).exists()));
    assert!(!cluster.dir(0).join("voter.damaged").exists());
}

#[tokio::test]
async fn a_voter_whose_disk_is_away_is_not_taken_for_an_empty_one() {
    let mut cluster = Cluster::start(3).await;
    let (old, failing, behind) = (0, 1, 2);
    cluster.stop(old).await;
    let old_disk = cluster.copy_disk(old);
    cluster.restart(&[old]).await;
    cluster.stop(behind).await;
    let table = cluster.create_table(old, "orders").await;
    cluster.stop(old).await;
    cluster.restore_disk(old, &old_disk);
    let (dir, away) = (cluster.dir(failing), cluster.dir(failing).with_extension("away"));
    fs::rename(&dir, &away).unwrap();
    cluster.node(failing).stop_voter().await;

    let mut opening = Box::pin(join_all([old, behind].map(|node| cluster.begin_opening(node, false))));
    assert!(timeout(Duration::from_secs(8), &mut opening).await.is_err(), "they formed a majority");
    fs::rename(away, dir).unwrap();
    for catalog in patiently(opening).await {
        assert!(catalog.unwrap().unwrap().latest().table_by_id(table.id).is_some());
    }
}

#[tokio::test]
async fn the_log_of_another_cluster_is_refused_with_or_without_an_identity_beside_it() {
    let (mut ours, mut theirs) = (Cluster::start(3).await, Cluster::start(1).await);
    theirs.stop(0).await;
    let seed = ours.address(0);
    for complaint in ["belongs to node 1 of cluster", "no identity"] {
        ours.stop(2).await;
        for file in ["voter.redb", "voter.wal"] {
            fs::copy(theirs.dir(0).join(file), ours.dir(2).join(file)).unwrap();
        }
        if complaint == "no identity" {
            fs::remove_file(ours.dir(2).join("identity")).unwrap();
        }
        let error = match ours.open(2, Start::Join(vec![seed])).await {
            Ok(catalog) => patiently(catalog.fenced()).await,
            Err(error) => error,
        };
        assert!(error.message.contains(complaint), "{error}");
    }
    assert_eq!(ours.node(0).pin().await.unwrap().snapshot().members().len(), 3);
}

/// To open a pipe for writing waits until it has a reader.
#[tokio::test]
async fn a_node_keeps_its_memo_while_the_write_of_the_copy_hangs() {
    /// Ends the wait, also if the test fails, since a runtime waits for its threads.
    struct Reader(std::path::PathBuf);
    impl Drop for Reader {
        fn drop(&mut self) {
            let _open = fs::File::options().read(true).write(true).open(&self.0);
            let _ = fs::remove_file(&self.0);
        }
    }

    let mut cluster = Cluster::stopped(1);
    let pipe = Reader(cluster.segments_dir(0).join("memo"));
    fs::create_dir(cluster.segments_dir(0)).unwrap();
    assert!(std::process::Command::new("mkfifo").arg(&pipe.0).status().unwrap().success());
    cluster.restart(&[0]).await;
    let version = cluster.load(0, &cluster.create_table(0, "orders").await).await.unwrap();
    cluster.node(0).pin().await.unwrap();
    let badge = catalog_copy::identity::Identity::load(&cluster.dir(0)).unwrap().unwrap().badge.unwrap();
    let has_it = |dir: &Path| catalog_copy::memo::Memos::new(dir, None, badge).read().unwrap().seen.version >= version;
    eventually(async || has_it(&cluster.dir(0))).await;

    drop(pipe);
    eventually(async || has_it(&cluster.segments_dir(0))).await;
}
