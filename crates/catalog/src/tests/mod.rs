//! Whole catalogs in one process, over real sockets and disks.

pub mod cluster;
mod damage;
mod faults;

use catalog_state::{
    Change, MemberState, Step,
    member::Profile,
    samples::{segment, table},
    state::Command,
};
use model::{ClusterVersion, SqlState, Version};

use self::cluster::{Cluster, add, eventually};
use crate::Start;

#[tokio::test]
async fn a_write_is_seen_from_every_node() {
    let cluster = Cluster::start(7).await;
    assert_eq!(cluster.node(0).latest().voters().len(), 5);
    let table = cluster.create_table(6, "orders").await;
    for writer in 0..7 {
        let version = cluster.load(writer, &table).await.unwrap();
        for reader in 0..7 {
            assert!(cluster.node(reader).pin().await.unwrap().snapshot().version() >= version);
            assert_eq!(cluster.count(reader, &table).await.unwrap(), (writer + 1) * 28);
        }
    }
}

#[tokio::test]
async fn a_founder_that_starts_again_reopens_its_cluster() {
    let mut cluster = Cluster::start(1).await;
    let table = cluster.create_table(0, "orders").await;
    cluster.load(0, &table).await.unwrap();
    cluster.stop(0).await;
    cluster.restart(&[0]).await;
    assert_eq!(cluster.count(0, &table).await.unwrap(), 4);
    assert_eq!(cluster.node(0).latest().members().len(), 1);
}

#[tokio::test]
async fn a_new_cluster_has_the_newest_version_and_a_node_stops_once_that_passes_its_build() {
    let mut cluster = Cluster::start(1).await;
    let snapshot = cluster.node(0).latest();
    assert_eq!(snapshot.cluster_version(), ClusterVersion::NEWEST);
    let catalog_state::Member { id: node, name, address, sql_address, domain, .. } = snapshot.members()[0].clone();
    let (build, profile) =
        (ClusterVersion(ClusterVersion::NEWEST.0 + 1), Profile { name, address, sql_address, domain });
    let incarnation = snapshot.started(node).incarnation;
    // The node may stop before it has heard the answer.
    let _ = cluster.node(0).propose(Command::ReturnWith { build, node, token: 1, incarnation, profile }).await;
    let complaint = format!("the cluster is at version {build}");
    assert!(cluster::patiently(cluster.node(0).fenced()).await.message.contains(&complaint));
    cluster.stop(0).await;
    assert!(cluster.open(0, Start::Alone).await.err().unwrap().message.contains(&complaint));
}

#[tokio::test]
async fn many_nodes_join_at_once_and_get_even_shares() {
    let cluster = Cluster::start(40).await;
    let pin = cluster.node(39).pin().await.unwrap();
    assert_eq!(pin.snapshot().members().len(), 40);
    for member in pin.snapshot().members() {
        assert_eq!(
            pin.snapshot().shard_map().shards.iter().filter(|shard| shard.replicas[0].node == member.id).count(),
            4
        );
    }
}

#[tokio::test]
async fn the_feed_comes_unasked_and_then_serves_without_the_voters() {
    let mut cluster = Cluster::start(6).await;
    let follower = cluster.follower().await;
    let table = cluster.create_table(0, "orders").await;
    let first = cluster.load(0, &table).await.unwrap();
    let second = cluster.load(0, &table).await.unwrap();
    let catalog = cluster.node(follower).clone();
    eventually(async || catalog.latest().version() >= second).await;
    for voter in (0..6).filter(|&node| node != follower) {
        cluster.stop(voter).await;
    }
    for (version, loads) in [(first, 1), (second, 2)] {
        let snapshot = catalog.at(version).await.unwrap();
        let own = snapshot
            .shard_map()
            .shards
            .iter()
            .filter(|shard| shard.replicas.iter().any(|replica| replica.node == catalog.me()));
        assert_eq!(own.clone().count(), 12);
        for shard in own {
            assert_eq!(catalog.segments(&snapshot, &table, shard.id).await.unwrap().len(), loads);
        }
    }
    assert_eq!(catalog.at(Version(second.0 + 1)).await.unwrap_err().state, SqlState::NODE_UNAVAILABLE);
}

#[tokio::test]
async fn a_commit_that_is_sent_twice_applies_once() {
    let cluster = Cluster::start(3).await;
    let table = cluster.create_table(0, "orders").await;
    let intent = cluster.node(1).begin_write().await.unwrap();
    let changes =
        add(cluster.node(1), vec![segment(intent.id(), table.id, &cluster.node(1).latest().shard_map().shards[0])]);
    let version = cluster.node(1).commit(&intent, changes.clone()).await.unwrap();
    assert_eq!(cluster.node(2).commit(&intent, changes).await.unwrap(), version);
    assert_eq!(cluster.count(0, &table).await.unwrap(), 1);
}

#[tokio::test]
async fn files_are_needed_while_a_write_or_a_snapshot_can_use_them() {
    let cluster = Cluster::start(1).await;
    let catalog = cluster.node(0);
    let table = cluster.create_table(0, "orders").await;
    let shard = catalog.latest().shard_map().shards[0].clone();
    let is_needed = async |id| catalog.needed().await.unwrap().segment(shard.replicas[0].generation, id);

    let (kept, abandoned) = (catalog.begin_write().await.unwrap(), catalog.begin_write().await.unwrap());
    let (committed, orphan) = (segment(kept.id(), table.id, &shard), segment(abandoned.id(), table.id, &shard));
    let loaded = catalog.commit(&kept, add(catalog, vec![committed.clone()])).await.unwrap();
    assert!(is_needed(committed.id).await && is_needed(orphan.id).await);
    drop(abandoned);
    eventually(async || !is_needed(orphan.id).await).await;

    let old = catalog.at(loaded).await.unwrap();
    let truncated =
        catalog.commit(&catalog.begin_write().await.unwrap(), vec![Change::Truncate(table.id)]).await.unwrap();
    assert!(is_needed(committed.id).await);
    catalog.propose(Command::Collect(truncated)).await.unwrap();
    assert!(!is_needed(committed.id).await);
    assert_eq!(catalog.segments(&old, &table, shard.id).await.unwrap_err().state, SqlState::SNAPSHOT_TOO_OLD);
}

#[tokio::test]
async fn held_pins_and_intents_outlive_their_lease_and_lost_ones_do_not() {
    let cluster = Cluster::start(3).await;
    let table = cluster.create_table(0, "orders").await;
    let unpinned = cluster.load(0, &table).await.unwrap();
    cluster.load(0, &table).await.unwrap();
    let (pin, intent) = (cluster.node(1).pin().await.unwrap(), cluster.node(1).begin_write().await.unwrap());
    cluster.load(0, &table).await.unwrap();
    let lost = catalog_state::IntentId(cluster.node(2).propose(Command::BeginWrite).await.unwrap());
    let shard = &pin.snapshot().shard_map().shards[0];
    let lapsed = async || {
        let file = segment(lost, table.id, shard).id;
        !cluster.node(2).needed().await.unwrap().replicated_segment(file) && cluster.node(2).at(unpinned).await.is_err()
    };
    eventually(lapsed).await;
    assert_eq!(cluster.node(2).segments(pin.snapshot(), &table, shard.id).await.unwrap().len(), 2);
    cluster.node(1).commit(&intent, Vec::new()).await.unwrap();
}

#[tokio::test]
async fn a_directory_from_another_cluster_is_refused() {
    let (mut ours, theirs) = (Cluster::start(3).await, Cluster::start(1).await);
    ours.stop(2).await;
    let error = ours.open(2, Start::Join(vec![theirs.address(0)])).await.err().unwrap();
    assert!(error.message.contains("another cluster"), "{error}");
    assert_eq!(theirs.node(0).pin().await.unwrap().snapshot().members().len(), 1);
}

#[tokio::test]
async fn a_drained_leader_hands_over_and_once_removed_is_refused() {
    let mut cluster = Cluster::start(4).await;
    let leader = cluster.leader().await;
    let (drained, other) = (cluster.node(leader).me(), cluster.node((leader + 1) % 4).clone());
    let snapshot = other.take_steps(vec![Step::Drain(drained)]).await.unwrap();
    assert_eq!(snapshot.member(drained).unwrap().state, MemberState::Draining);
    eventually(async || other.take_steps(vec![Step::Remove(drained)]).await.is_ok()).await;
    cluster.stop(leader).await;
    let error = cluster.open(leader, Start::Join(vec![cluster.address((leader + 1) % 4)])).await.err().unwrap();
    assert!(error.message.contains("was removed"), "{error}");
    cluster.create_table((leader + 1) % 4, "orders").await;
}

#[tokio::test]
async fn a_name_is_taken_once() {
    let cluster = Cluster::start(2).await;
    cluster.create_table(0, "orders").await;
    let again = Change::CreateTable(table(cluster.node(1).reserve_table_id().await.unwrap(), "orders").into());
    let error = cluster.node(1).commit(&cluster.node(1).begin_write().await.unwrap(), vec![again]).await.unwrap_err();
    assert_eq!(error.state, SqlState::DUPLICATE_TABLE);
}

#[tokio::test]
async fn a_transaction_sees_its_own_changes_and_nobody_else_does() {
    let cluster = Cluster::start(1).await;
    let catalog = cluster.node(0);
    let orders = cluster.create_table(0, "orders").await;
    cluster.load(0, &orders).await.unwrap();
    let (intent, pin) = (catalog.begin_write().await.unwrap(), catalog.pin().await.unwrap());
    let (base, shard) = (pin.snapshot(), &pin.snapshot().shard_map().shards[0]);
    let fresh = table(catalog.reserve_table_id().await.unwrap(), "fresh");
    let add = |table| Change::AddSegments(vec![segment(intent.id(), table, shard)]);
    let seen = async |changes: &[Change], table: &model::Table| {
        let snapshot = base.with_uncommitted(changes).unwrap();
        (catalog.segments(&snapshot, table, shard.id).await.unwrap().len(), snapshot.rows(table.id))
    };
    assert_eq!(seen(&[add(orders.id)], &orders).await, (2, 5));
    assert_eq!(seen(&[Change::Truncate(orders.id), add(orders.id)], &orders).await, (1, 1));
    assert_eq!(seen(&[add(orders.id), Change::Truncate(orders.id)], &orders).await, (0, 0));
    assert_eq!(seen(&[Change::CreateTable(fresh.clone().into()), add(fresh.id)], &fresh).await, (1, 1));
    let ids = vec![catalog.segments(base, &orders, shard.id).await.unwrap()[0].id];
    assert_eq!(seen(&[Change::RemoveSegments { table: orders.id, shard: shard.id, ids }], &orders).await.0, 0);
    assert_eq!(seen(&[], &orders).await, (1, 4));
    let taken = base.with_uncommitted(&[Change::CreateTable(table(fresh.id, "orders").into())]);
    assert_eq!(taken.unwrap_err().state, SqlState::DUPLICATE_TABLE);
}

#[tokio::test]
async fn queries_of_different_nodes_are_sent_to_different_replica_groups() {
    use crate::{Claim, Class, Room};

    // It has one heavy ticket.
    let cluster = Cluster::start(3).await;
    let ticket = async |node: usize| {
        let room = Room::InGroup { group: 1, percent: 50 };
        let claim = Claim { room, ..Claim::new("ann", Class::Heavy, false) };
        cluster::patiently(cluster.node(node).ticket(claim)).await.unwrap()
    };
    let (first, second, third) = (ticket(0).await, ticket(1).await, ticket(2).await);
    assert_eq!([first.group(), second.group(), third.group()], [1, 0, 2].map(Some));
    drop(third);
    assert_eq!(ticket(0).await.group(), Some(2));
}
