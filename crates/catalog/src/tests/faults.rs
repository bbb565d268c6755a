use std::time::Duration;

use catalog_state::{Change, MemberState, member::Profile, state::Command};
use model::SqlState;

use super::cluster::{Cluster, eventually, patiently};
use crate::Start;

#[tokio::test]
async fn the_whole_cluster_restarts_at_new_addresses() {
    let mut cluster = Cluster::start(7).await;
    let table = cluster.create_table(0, "orders").await;
    cluster.load(3, &table).await.unwrap();
    let ids: Vec<_> = (0..7).map(|node| cluster.node(node).me()).collect();
    for node in 0..7 {
        cluster.stop(node).await;
        cluster.move_elsewhere(node);
    }
    cluster.restart(&[0, 1, 2, 3, 4, 5, 6]).await;
    cluster.load(6, &table).await.unwrap();
    for (node, id) in ids.into_iter().enumerate() {
        assert_eq!(cluster.node(node).me(), id);
        assert_eq!(cluster.count(node, &table).await.unwrap(), 56);
        assert_eq!(cluster.node(0).pin().await.unwrap().snapshot().member(id).unwrap().address, cluster.address(node));
    }
}

#[tokio::test]
async fn losing_the_leader_under_load_loses_and_doubles_nothing() {
    let mut cluster = Cluster::start(6).await;
    let table = cluster.create_table(0, "orders").await;
    let writer = cluster.node(cluster.follower().await).clone();
    let (id, stop) = (table.id, tokio_util::sync::CancellationToken::new());
    let stopped = stop.clone();
    let writing = tokio::spawn(async move {
        let mut acknowledged = 0;
        while !stopped.is_cancelled() {
            let intent = writer.begin_write().await.unwrap();
            let segment = super::segment(intent.id(), id, &writer.latest().shard_map().shards[0]);
            writer.commit(&intent, super::add(&writer, vec![segment])).await.unwrap();
            acknowledged += 1;
        }
        acknowledged
    });
    for _ in 0..3 {
        let leader = cluster.leader().await;
        let before = cluster.node(leader).latest().rows(id);
        eventually(async || cluster.node(leader).latest().rows(id) > before + 20).await;
        cluster.stop(leader).await;
        cluster.leader().await;
        cluster.restart(&[leader]).await;
    }
    stop.cancel();
    let acknowledged = writing.await.unwrap();
    for node in 0..6 {
        assert_eq!(cluster.count(node, &table).await.unwrap(), acknowledged);
    }
}

#[tokio::test]
async fn a_leader_without_its_majority_serves_no_snapshot_and_acknowledges_no_write() {
    let mut cluster = Cluster::start(3).await;
    let leader = cluster.leader().await;
    let intent = cluster.node(leader).begin_write().await.unwrap();
    cluster.stop((leader + 1) % 3).await;
    cluster.stop((leader + 2) % 3).await;
    let (pin, commit) = tokio::join!(cluster.node(leader).pin(), cluster.node(leader).commit(&intent, Vec::new()));
    assert_eq!(pin.unwrap_err().state, SqlState::NODE_UNAVAILABLE);
    assert_eq!(commit.unwrap_err().state, SqlState::COMPLETION_UNKNOWN);
    cluster.restart(&[(leader + 1) % 3, (leader + 2) % 3]).await;
    cluster.node(leader).commit(&intent, Vec::new()).await.unwrap();
}

#[tokio::test]
async fn a_deposed_leader_that_wakes_up_serves_no_stale_snapshot() {
    let cluster = Cluster::start(3).await;
    let table = cluster.create_table(0, "orders").await;
    let leader = cluster.leader().await;
    cluster.node(leader).pin().await.unwrap();
    let paused = cluster.pause(leader);
    let written = cluster.load((leader + 1) % 3, &table).await.unwrap();
    // Nobody can tell it that it was deposed until it has had a second to answer by itself.
    let others = [cluster.pause((leader + 1) % 3), cluster.pause((leader + 2) % 3)];
    drop(paused);
    let resume = async {
        tokio::time::sleep(Duration::from_secs(1)).await;
        drop(others);
    };
    let (pin, ()) = tokio::join!(cluster.node(leader).pin(), resume);
    assert!(pin.unwrap().snapshot().version() >= written);
}

#[tokio::test]
async fn nodes_that_missed_much_catch_up_from_the_state() {
    let mut cluster = Cluster::start(6).await;
    let table = cluster.create_table(0, "orders").await;
    let (leader, follower) = (cluster.leader().await, cluster.follower().await);
    let voter = (0..6).find(|node| ![leader, follower].contains(node)).unwrap();
    let known = *cluster.node(voter).kept_log().end();
    cluster.stop(voter).await;
    cluster.stop(follower).await;
    for _ in 0..100 {
        let version = cluster.load(leader, &table).await.unwrap();
        cluster.node(leader).propose(Command::Collect(version)).await.unwrap();
    }
    // Of 300 entries the log keeps only the last, so the voter can catch up only from a snapshot of the state.
    eventually(async || cluster.node(leader).kept_log().count() < 100).await;
    assert!(*cluster.node(leader).kept_log().start() > known + 100);
    // One after the other. A voter that was away for long gives its vote to a node that is back before it.
    cluster.restart(&[voter]).await;
    cluster.restart(&[follower]).await;
    assert_eq!(cluster.count(follower, &table).await.unwrap(), 2400);
    let version = cluster.node(leader).latest().version();
    eventually(async || cluster.node(voter).own_state_reaches(version).await).await;
    assert_eq!(cluster.count(voter, &table).await.unwrap(), 2400);
}

/// Its own Raft never gets further. To wait for that before each of some hundred pieces would outlast the test's patience.
#[tokio::test]
async fn a_node_that_lost_its_vote_while_it_was_down_does_not_wait_for_its_own_voter() {
    let mut cluster = Cluster::start(6).await;
    let table = cluster.create_table(0, "orders").await;
    let (leader, follower) = (cluster.leader().await, cluster.follower().await);
    let away = (0..6).find(|node| ![leader, follower].contains(node)).unwrap();
    let id = cluster.node(away).me();
    cluster.stop(away).await;
    eventually(async || !cluster.node(leader).latest().voters().contains(&id)).await;
    let shards = cluster.node(leader).latest().shard_map().shards.clone();
    let intent = cluster.node(leader).begin_write().await.unwrap();
    let segments = (0..).zip(shards.iter().cycle().take(400 * shards.len())).map(|(number, shard)| {
        let mut segment = super::segment(intent.id(), table.id, shard);
        segment.id.number = number;
        segment
    });
    cluster.node(leader).commit(&intent, super::add(cluster.node(leader), segments.collect())).await.unwrap();
    cluster.restart(&[away]).await;
    assert_eq!(cluster.count(away, &table).await.unwrap(), 400 * shards.len());
}

#[tokio::test]
async fn a_few_large_entries_shorten_the_log_as_many_small_ones_do() {
    let mut cluster = Cluster::start(3).await;
    let (table, leader) = (cluster.create_table(0, "orders").await.id, cluster.leader().await);
    let (away, before) = ((leader + 1) % 3, *cluster.node(leader).kept_log().end());
    cluster.stop(away).await;
    let catalog = cluster.node(leader).clone();
    for round in 0..6 {
        let change = catalog_state::Change::SetStatistics { table, statistics: vec![round; 300_000].into() };
        catalog.commit(&catalog.begin_write().await.unwrap(), vec![change]).await.unwrap();
    }
    eventually(async || *catalog.kept_log().start() > before + 2).await;
    cluster.restart(&[away]).await;
    eventually(async || cluster.node(away).own_state_reaches(catalog.latest().version()).await).await;
    assert!(cluster.node(away).latest().stats(table) == Some(vec![5; 300_000].into()));
}

#[tokio::test]
async fn a_voter_is_sent_the_state_once_however_many_small_commits_come_meanwhile() {
    let mut cluster = Cluster::start(3).await;
    let leader = cluster.leader().await;
    let (catalog, away) = (cluster.node(leader).clone(), (leader + 1) % 3);
    let commit_many = async || {
        for _ in 0..150 {
            catalog.reserve_table_id().await.unwrap();
        }
    };
    cluster.stop(away).await;
    let known = *catalog.kept_log().end();
    commit_many().await;
    // Raft purges only between two calls to the voter that is away. Until then, that one would be sent the log.
    eventually(async || *catalog.kept_log().start() > known + 1).await;
    catalog.transfers_are_held().send_replace(true);
    let opening = cluster.begin_opening(away, false);
    eventually(async || catalog.transfers_are_held().receiver_count() > 0).await;
    let first_needed = *catalog.kept_log().end();
    commit_many().await;
    assert!(*catalog.kept_log().start() <= first_needed, "the entries after the state are gone");
    catalog.transfers_are_held().send_replace(false);
    cluster.adopt(away, patiently(opening).await.unwrap().unwrap());
    cluster.create_table(leader, "orders").await;
    eventually(async || cluster.node(away).own_state_reaches(catalog.latest().version()).await).await;
    commit_many().await;
    eventually(async || catalog.kept_log().count() < 100).await;
}

#[tokio::test]
async fn a_wiped_voter_comes_back_as_a_new_node() {
    let mut cluster = Cluster::start(3).await;
    let table = cluster.create_table(0, "orders").await;
    cluster.load(0, &table).await.unwrap();
    let old = cluster.node(0).me();
    cluster.stop(0).await;
    cluster.restore_disk(0, &[]);
    cluster.restart(&[0]).await;
    let new = cluster.node(0).me();
    assert_ne!(new, old);
    let pin = cluster.node(0).pin().await.unwrap();
    assert_eq!(pin.snapshot().member(old).unwrap().state, MemberState::Superseded);
    assert!(pin.down().contains(&old));
    eventually(async || {
        cluster.node(0).latest().voters().contains(&new) && !cluster.node(0).latest().voters().contains(&old)
    })
    .await;
    cluster.stop(1).await;
    assert_eq!(cluster.count(0, &table).await.unwrap(), 12);
}

/// Only the leader and one other voter have a write. That voter forgets it, and meets the voter that never had it.
#[tokio::test]
async fn a_rolled_back_voter_and_a_lagging_one_elect_nobody() {
    let mut cluster = Cluster::start(3).await;
    let table = cluster.create_table(0, "orders").await;
    let leader = cluster.leader().await;
    let (forgetful, lagging) = ((leader + 1) % 3, (leader + 2) % 3);
    cluster.stop(forgetful).await;
    let old_disk = cluster.copy_disk(forgetful);
    cluster.restart(&[forgetful]).await;
    cluster.stop(lagging).await;
    cluster.load(leader, &table).await.unwrap();
    cluster.stop(leader).await;
    cluster.stop(forgetful).await;
    cluster.restore_disk(forgetful, &old_disk);

    let mut opening =
        Box::pin(futures::future::join_all([forgetful, lagging].map(|node| cluster.begin_opening(node, false))));
    assert!(tokio::time::timeout(Duration::from_secs(10), &mut opening).await.is_err(), "they formed a majority");
    cluster.restart(&[leader]).await;
    for (node, catalog) in [forgetful, lagging].into_iter().zip(patiently(opening).await) {
        cluster.adopt(node, catalog.unwrap().unwrap());
        assert_eq!(cluster.count(node, &table).await.unwrap(), 12);
    }
}

#[tokio::test]
async fn a_rolled_back_leader_catches_up_under_its_successor() {
    let mut cluster = Cluster::start(5).await;
    let table = cluster.create_table(0, "orders").await;
    let leader = cluster.leader().await;
    cluster.stop(leader).await;
    let old_disk = cluster.copy_disk(leader);
    cluster.restart(&[leader]).await;
    for loads in 1..=2 {
        cluster.load(leader, &table).await.unwrap();
        cluster.stop(leader).await;
        cluster.restore_disk(leader, &old_disk);
        cluster.restart(&[leader]).await;
        assert_eq!(cluster.count(leader, &table).await.unwrap(), loads * 20);
        let version = cluster.node(leader).latest().version();
        eventually(async || cluster.node(leader).own_state_reaches(version).await).await;
    }
}

#[tokio::test]
async fn lost_nodes_are_listed_as_down_and_a_lost_voter_is_replaced() {
    let mut cluster = Cluster::start(9).await;
    let leader = cluster.leader().await;
    let catalog = cluster.node(leader).clone();
    let position = |id| (0..9).find(|&node| cluster.node(node).me().0 == id).unwrap();
    let lost = [5, 6, 7].map(position);
    let ids = lost.map(|node| cluster.node(node).me());
    for node in lost {
        cluster.stop(node).await;
    }
    eventually(async || catalog.pin().await.unwrap().down() == ids).await;
    eventually(async || {
        catalog.latest().voters().len() == 5 && ids.iter().all(|id| !catalog.latest().voters().contains(id))
    })
    .await;
    cluster.restart(&lost).await;
    eventually(async || catalog.pin().await.unwrap().down().is_empty()).await;
}

/// Its disk says that it is the only voter, and its command line names nobody else.
#[tokio::test]
async fn a_founder_rolled_back_to_when_it_was_alone_does_not_go_on_alone() {
    let mut cluster = Cluster::stopped(3);
    drop(cluster.open(0, Start::Init).await.unwrap());
    cluster.stop(0).await;
    let old_disk = cluster.copy_disk(0);
    cluster.restart(&[0, 1, 2]).await;
    let table = cluster.create_table(0, "orders").await;
    cluster.load(0, &table).await.unwrap();

    cluster.stop(0).await;
    cluster.load(1, &table).await.unwrap();
    cluster.restore_disk(0, &old_disk);
    let founder = cluster.open(0, Start::Alone).await.unwrap();
    cluster.adopt(0, founder);
    assert_eq!(cluster.count(0, &table).await.unwrap(), 24);

    for node in 0..3 {
        cluster.stop(node).await;
    }
    cluster.restore_disk(0, &old_disk);
    cluster.restart(&[0, 1, 2]).await;
    assert_eq!(cluster.count(0, &table).await.unwrap(), 24);
}

#[tokio::test]
async fn a_lone_voter_is_elected_although_its_syncs_are_slow() {
    let mut cluster = Cluster::start(1).await;
    cluster.stop(0).await;
    cluster.sync_delay = std::time::Duration::from_millis(300);
    cluster.restart(&[0]).await;
}

#[tokio::test]
async fn proposals_that_are_gathered_for_a_slow_disk_each_get_their_own_outcome() {
    let mut cluster = Cluster::start(1).await;
    cluster.stop(0).await;
    cluster.sync_delay = std::time::Duration::from_millis(300);
    cluster.restart(&[0]).await;
    cluster.create_table(0, "first").await;
    let names = ["a", "b", "c", "d", "e", "f"];
    let tables = futures::future::join_all(names.map(|name| cluster.create_table(0, name))).await;
    assert_eq!(Vec::from_iter(tables.iter().map(|table| &table.name[..])), names);
}

/// Raft holds every committed entry in memory until it is applied.
#[tokio::test]
async fn a_voter_takes_no_more_entries_while_it_has_megabytes_to_apply() {
    let cluster = Cluster::start(3).await;
    let (table, leader) = (cluster.create_table(0, "orders").await.id, cluster.leader().await);
    let (catalog, slow) = (cluster.node(leader), cluster.node((leader + 1) % 3));
    let commit_4_megabytes = async || {
        for round in 0..80 {
            let change = Change::SetStatistics { table, statistics: vec![round; 50_000].into() };
            catalog.commit(&catalog.begin_write().await.unwrap(), vec![change]).await.unwrap();
        }
        *catalog.kept_log().end()
    };
    let held = slow.hold_applying();
    let too_far = commit_4_megabytes().await;
    commit_4_megabytes().await;
    assert!(*slow.kept_log().end() < too_far);
    drop(held);
    eventually(async || slow.own_state_reaches(catalog.latest().version()).await).await;
}

#[tokio::test]
async fn a_voter_with_a_damaged_file_rebuilds_it() {
    let mut cluster = Cluster::start(3).await;
    let table = cluster.create_table(0, "orders").await;
    for spared_bytes in [0, 4096] {
        let version = cluster.load(0, &table).await.unwrap();
        cluster.stop(1).await;
        let file = cluster.dir(1).join("voter.redb");
        let mut bytes = std::fs::read(&file).unwrap();
        bytes[spared_bytes..].iter_mut().step_by(97).for_each(|byte| *byte ^= 0x10);
        std::fs::write(file, bytes).unwrap();
        cluster.restart(&[1]).await;
        eventually(async || cluster.node(1).own_state_reaches(version).await).await;
    }
    cluster.stop(0).await;
    assert_eq!(cluster.count(1, &table).await.unwrap(), 24);
}

#[tokio::test]
async fn a_rolling_restart_never_leaves_the_catalog_without_a_majority() {
    let mut cluster = Cluster::start(3).await;
    let table = cluster.create_table(0, "orders").await;
    let leader = cluster.leader().await;
    for turn in 0..20 {
        let node = (leader + 1 + turn % 2) % 3;
        cluster.stop(node).await;
        cluster.load(leader, &table).await.unwrap();
        cluster.restart(&[node]).await;
    }
    assert_eq!(cluster.count(leader, &table).await.unwrap(), 240);
}

#[tokio::test]
async fn the_only_voter_that_may_stand_catches_up_with_the_others_term() {
    let mut cluster = Cluster::start(3).await;
    let table = cluster.create_table(0, "orders").await;
    let leader = cluster.leader().await;
    let others = [(leader + 1) % 3, (leader + 2) % 3];
    for node in others {
        cluster.stop(node).await;
    }
    // The leader's log becomes the longest.
    let _ = tokio::time::timeout(Duration::from_secs(1), cluster.node(leader).propose(Command::BeginWrite)).await;
    cluster.stop(leader).await;

    // It hears the others before their term rises, as when they fence off a voter that is slow to start.
    let [opening, first, second] = [leader, others[0], others[1]].map(|node| cluster.begin_opening(node, false));
    tokio::time::sleep(Duration::from_millis(700)).await;
    [first, second].iter().for_each(|opening| opening.abort());
    for node in others {
        cluster.stop(node).await;
        catalog_voter::skip_terms(&cluster.dir(node), 5).await;
    }
    cluster.restart(&others).await;
    cluster.adopt(leader, patiently(opening).await.unwrap().unwrap());
    cluster.load(leader, &table).await.unwrap();
}

/// The join is that of a process which ran for a moment without the node's disk, and died while a seed held its knock.
#[tokio::test]
async fn a_running_node_takes_its_place_back_from_a_late_join_at_its_address() {
    let cluster = Cluster::start(7).await;
    let table = cluster.create_table(0, "orders").await;
    cluster.load(0, &table).await.unwrap();
    let votes = |node: &usize| cluster.node(0).latest().voters().contains(&cluster.node(*node).me());
    for node in [(1..7).find(votes), (1..7).find(|node| !votes(node))].map(Option::unwrap) {
        let (id, address) = (cluster.node(node).me(), cluster.address(node));
        let profile = Profile { name: "late".into(), address, sql_address: address, domain: "late".into() };
        cluster.node(0).propose(Command::Join { token: rand::random(), profile }).await.unwrap();
        eventually(async || {
            let pin = cluster.node(0).pin().await;
            pin.is_ok_and(|pin| pin.snapshot().member(id).unwrap().state == MemberState::Active)
        })
        .await;
    }
}

#[tokio::test]
async fn a_commit_that_reaches_the_leader_after_its_deadline_takes_no_effect() {
    let cluster = Cluster::start(2).await;
    let (leader, table) = (cluster.leader().await, cluster.create_table(0, "orders").await);
    let writer = cluster.node(1 - leader);
    cluster.load(1 - leader, &table).await.unwrap();
    let confirmed = cluster.count(leader, &table).await.unwrap();
    let intent = writer.begin_write().await.unwrap();
    let segment = super::segment(intent.id(), table.id, &writer.latest().shard_map().shards[0]);
    let mut commit = Box::pin(writer.commit(&intent, super::add(writer, vec![segment])));
    let paused = cluster.pause(leader);
    // The call is left open, as is one whose cancellation is held up behind it.
    let patience = Duration::from_millis(500);
    assert!(timeouts::Deadline::with_left(patience).within(async { futures::poll!(&mut commit) }).await.is_pending());
    tokio::time::sleep(2 * patience).await;
    drop(paused);
    cluster.load(1 - leader, &table).await.unwrap();
    assert_eq!(cluster.count(leader, &table).await.unwrap(), 2 * confirmed);
}
