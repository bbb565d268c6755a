//! What followers are sent and keep, however large the catalog is.

use bytes::Bytes;
use catalog_state::state::{
    objects::{self, NEWEST, ObjectKey},
    rows::{ReadRows, Space},
};
use model::{FullName, View};

use super::*;

fn create_view(name: &str, text_bytes: usize) -> Change {
    let (name, sql) = (FullName::new("public", name), "x".repeat(text_bytes));
    Change::CreateView {
        view: Arc::new(View {
            id: None,
            name,
            sql,
            columns: Vec::new(),
            sources: Vec::new(),
            written: None,
            properties: Default::default(),
        }),
        replace: true,
    }
}

fn create_table(id: u32) -> Change {
    Change::CreateTable(table(TableId(id), &format!("t{id}")).into())
}

#[test]
fn every_removed_listing_is_kept_and_read_until_the_gc_watermark_passes_it() {
    let mut bench = Bench::new(3);
    let (node, manifest) = (NodeId(1), ManifestId::Shard(bench.shard().id));
    let [mut eager, mut paused, mut fresh] = [node; 3].map(mirror);
    let mut loaded = Vec::new();
    for round in 0..1000 {
        loaded.push((bench.load(ORDERS), bench.state.records.version));
        if round == 0 {
            bench.pull(node, &mut paused);
        }
        bench.write(|_| vec![Change::Truncate(ORDERS)]).unwrap();
        bench.pull(node, &mut eager);
    }
    let generation = bench.shard().replicas.iter().find(|replica| replica.node == node).unwrap().generation;
    let kept = |bench: &Bench, mirror: &Mirror| {
        let needed = mirror.needed(bench.state.intents().clone());
        loaded.iter().filter(|(segment, _)| needed.segment(generation, segment.id)).count()
    };
    for mirror in [&mut eager, &mut paused, &mut fresh] {
        bench.pull(node, mirror);
        for (segment, version) in loaded.iter().step_by(7) {
            assert_eq!(listed(mirror, *version, manifest, ORDERS), std::slice::from_ref(segment));
            assert_eq!(mirror.at(*version).unwrap().rows(ORDERS), 1);
        }
        assert_eq!(listed(mirror, mirror.version(), manifest, ORDERS), []);
        assert_eq!(kept(&bench, mirror), 1000);
    }
    for (gc_watermark, left) in [(loaded[300].1, 700), (bench.state.records.version, 0)] {
        bench.apply(Command::Collect(gc_watermark)).unwrap();
        for mirror in [&mut eager, &mut paused, &mut fresh] {
            bench.pull(node, mirror);
            assert_eq!(kept(&bench, mirror), left);
        }
    }
    let mut update = || {
        let (store, write) = eager.begin(&mut Update::default());
        store.write(write);
        store
    };
    let store = update();
    let count = |space: Space| store.rows().scan::<()>(space.key([]), &space.key([])).unwrap().count();
    assert!(count(Space::RemovedListing) > 500, "one update has forgotten many versions");
    (0..8).for_each(|_| drop(update()));
    // What is left is two tables with their two indexes, and one size.
    assert_eq!(count(Space::Object), 7);
    let history = [Space::ObjectChange, Space::RemovedListing, Space::ListingRemoval, Space::Touch, Space::File];
    assert_eq!(history.map(count), [0; 5]);
}

#[test]
fn only_the_newest_statistics_are_kept_and_sent_and_every_version_sees_them() {
    let (mut bench, mut eager, mut late) = (Bench::new(3), mirror(NodeId(1)), mirror(NodeId(2)));
    let first = bench.state.records.version;
    bench.pull(NodeId(2), &mut late);
    let statistics = |round: u8| Bytes::from(vec![round; 100_000]);
    for round in 0..50 {
        bench.write(|_| vec![Change::SetStatistics { table: ORDERS, statistics: statistics(round) }]).unwrap();
        bench.pull(NodeId(1), &mut eager);
    }
    assert!(bench.pull(NodeId(2), &mut late) < 101_000);
    for mirror in [&mut eager, &mut late] {
        for version in first.0..=mirror.version().0 {
            assert!(mirror.at(Version(version)).unwrap().stats(ORDERS) == Some(statistics(49)));
        }
    }
    assert!(State::load(&bench.rows(), Limits::SMALL).unwrap() == bench.state);

    bench.write(|_| vec![Change::Truncate(ORDERS)]).unwrap();
    bench.pull(NodeId(1), &mut eager);
    assert!(eager.latest().stats(ORDERS).is_none());
    bench.collect();
    assert!(objects::entry(&bench.rows(), &ObjectKey::Statistics(ORDERS), NEWEST).unwrap().is_none());
    assert!(!objects::has_statistics(&bench.rows(), ORDERS).unwrap());
}

#[test]
fn a_large_catalog_comes_in_small_pieces_and_without_most_statistics() {
    let mut bench = Bench::new(3);
    for id in 10..110 {
        let statistics = Change::SetStatistics { table: TableId(id), statistics: vec![7; 20_000].into() };
        bench.write(|_| vec![create_table(id), statistics, create_view(&format!("v{id}"), 20_000)]).unwrap();
    }
    bench.collect();
    let (mut mirror, mut pieces) = (mirror(NodeId(1)), Vec::new());
    while mirror.version() < bench.state.records.version {
        pieces.push(bench.pull_piece(NodeId(1), &mut mirror));
    }
    assert!(pieces.iter().all(|&bytes| bytes < 25_000), "{pieces:?}");
    assert!(pieces.iter().sum::<usize>() < 2_400_000);
    let latest = mirror.latest();
    assert_eq!((latest.tables().count(), latest.views().count()), (102, 100));
    let published = (10..110).map(TableId).filter(|&table| latest.stats_version(table).is_some());
    let (lacking, sent): (Vec<_>, Vec<_>) = published.partition(|&table| latest.lacking_stats(table).is_some());
    assert_eq!((sent.len(), lacking.len()), (14, 86));
}

#[test]
fn a_snapshot_stays_as_it_was_after_the_gc_watermark_has_passed_it() {
    let (mut bench, mut mirror) = (Bench::new(3), mirror(NodeId(1)));
    bench.load(ORDERS);
    bench.pull(NodeId(1), &mut mirror);
    let (old, name) = (mirror.latest(), FullName::new("public", "orders"));
    bench.write(|_| vec![Change::DropTable(ORDERS), Change::CreateTable(table(TableId(9), "orders").into())]).unwrap();
    bench.pull(NodeId(1), &mut mirror);
    for id in 10..13 {
        bench.collect();
        bench.write(|_| vec![create_table(id)]).unwrap();
        bench.pull(NodeId(1), &mut mirror);
    }
    assert_eq!(refusal(mirror.at(old.version())), SqlState::SNAPSHOT_TOO_OLD);
    assert_eq!((old.table(&name).unwrap().id, old.rows(ORDERS), old.tables().count()), (ORDERS, 1, 2));
    assert_eq!((mirror.latest().table(&name).unwrap().id, mirror.latest().tables().count()), (TableId(9), 5));
}

#[test]
fn a_transaction_lists_its_own_tables_among_the_committed_ones() {
    let mut bench = Bench::new(1);
    bench.write(|_| vec![create_table(5), create_table(300)]).unwrap();
    let renamed = Change::AlterTable(Arc::new(table(TableId(5), "renamed")));
    let changes =
        [create_table(4), Change::DropTable(REGIONS), renamed, create_table(400), Change::DropTable(TableId(400))];
    let snapshot = bench.followed().with_uncommitted(&changes).unwrap();
    assert_eq!(Vec::from_iter(snapshot.tables().map(|table| table.name.clone())), ["orders", "t4", "renamed", "t300"]);
    let id_of = |name| snapshot.table(&FullName::new("public", name)).map(|table| table.id.0);
    assert_eq!(["t5", "renamed", "regions", "t400"].map(id_of), [None, Some(5), None, None]);
}

#[test]
fn beyond_the_limits_nothing_is_created_until_something_is_dropped() {
    let mut bench = Bench::new(1);
    let last = Limits::SMALL.definitions as u32;
    bench.write(|_| (3..=last).map(create_table).collect()).unwrap();
    for more in [create_table(last + 1), create_view("v", 10), Change::CreateSchema("s".into())] {
        assert_eq!(refusal(bench.write(|_| vec![more])), SqlState::PROGRAM_LIMIT_EXCEEDED);
    }
    bench.write(|_| vec![Change::DropTable(TableId(3)), create_table(last + 1)]).unwrap();
    bench.write(|_| (4..10).map(TableId).map(Change::DropTable).collect()).unwrap();

    let third = Limits::SMALL.definition_bytes as usize / 3;
    for name in ["a", "b", "b", "b"] {
        bench.write(|_| vec![create_view(name, third)]).unwrap();
    }
    assert_eq!(refusal(bench.write(|_| vec![create_view("c", third)])), SqlState::PROGRAM_LIMIT_EXCEEDED);
    bench.write(|_| vec![Change::DropView(FullName::new("public", "a"))]).unwrap();
    bench.write(|_| vec![create_view("c", third)]).unwrap();
    assert!(State::load(&bench.rows(), Limits::SMALL).unwrap() == bench.state);
}

#[test]
fn an_old_writer_is_told_of_every_later_deletion_a_few_at_a_time() {
    let mut bench = Bench::new(1);
    let (mut checked, mut committed) = (bench.state.records.version, Vec::new());
    for _ in 0..200 {
        let (intent, checked) = (bench.begin(), bench.state.records.version);
        let vector = Segment { kind: model::SegmentKind::Deletions, ..segment(intent, ORDERS, &bench.shard()) };
        committed.push(vector.id);
        bench.commit(intent, vec![Change::DeleteRows { vectors: vec![vector], checked }]).unwrap();
    }
    let mut told = Vec::new();
    while checked < bench.state.records.version {
        let deletions = bench.state.deletions_after(&bench.rows(), checked).unwrap().unwrap();
        assert!(model::encoded_len(&deletions) < 2 * Limits::SMALL.piece_bytes);
        told.extend(deletions.vectors.iter().map(|vector| vector.id));
        checked = deletions.through;
    }
    assert_eq!(told, committed);
}

#[test]
fn ended_records_come_in_pieces_and_every_version_sees_its_own_until_the_gc_watermark_passes_it() {
    let mut bench = Bench::new(4);
    bench.load(ORDERS);
    let shard = bench.shard();
    let node = (1..=4).map(NodeId).find(|node| shard.replicas.iter().all(|replica| replica.node != *node)).unwrap();
    let user = |id: u64, right| {
        let (iterations, salt) = (1.try_into().unwrap(), Vec::new());
        let verifier = catalog_state::Verifier { iterations, salt, stored_key: [0; 32], server_key: [0; 32] };
        Change::User(catalog_state::UserChange::Create(catalog_state::User::new(id, format!("u{id}"), right, verifier)))
    };
    bench.write(|_| vec![user(0, model::Right::Admin), user(1, model::Right::Read)]).unwrap();
    let (mut steady, mut late, mut seen) = (mirror(node), mirror(node), Vec::new());
    bench.pull(node, &mut late);
    for id in 1..200 {
        let drop_last = Change::User(catalog_state::UserChange::Drop { name: format!("u{id}"), id });
        bench.write(|_| vec![drop_last, user(id + 1, model::Right::Read)]).unwrap();
        let replica = bench.begin_replica(node);
        seen.push(bench.snapshot());
        bench.step(Step::Drop { shard: shard.id, replica }).unwrap();
        bench.pull_piece(node, &mut steady);
    }
    assert!(bench.state.records.all_latest().count() < 20 + bench.snapshot().shard_map().shards.len());
    assert_eq!(State::load(&bench.rows(), Limits::SMALL).unwrap(), bench.state);

    let (mut fresh, manifest) = (mirror(node), ManifestId::Shard(shard.id));
    bench.pull_piece(node, &mut fresh);
    assert!(fresh.position().cursor.is_some());
    for mirror in [&mut steady, &mut late, &mut fresh] {
        bench.pull(node, mirror);
        bench.pull(node, mirror);
        assert!(mirror.position().manifests.contains(&manifest));
        for then in seen.iter().chain([&bench.snapshot()]) {
            let now = mirror.at(then.version()).unwrap();
            assert!(now.users().eq(then.users()) && now.incoming(shard.id) == then.incoming(shard.id));
        }
    }
    bench.collect();
    bench.pull(node, &mut steady);
    assert!(!steady.position().manifests.contains(&manifest));
    for space in [Space::Ended, Space::FormerReplica] {
        assert!(bench.rows().scan::<()>(space.key([]), &space.key([])).unwrap().next().is_none());
    }
}
