//! Many loads into one table at once: their segments share packs, and are merged once, in the order of their keys.

use super::*;
use crate::{Origin, duty::Absent, running::Listed, throttle::Pace};

const LOADS: i64 = 8;
const LOAD_ROWS: i64 = 6000;

impl Cluster {
    /// Each load has a range of ids, but they do not begin in that order. They count as running until the result is dropped.
    async fn load_in_parallel(&self) -> (Vec<Segment>, Vec<Listed>) {
        let (running, mut segments) = (self.list_loads(), Vec::new());
        for load in (0..LOADS).map(|at| at * 3 % LOADS) {
            segments.extend(self.load(0, load * LOAD_ROWS..(load + 1) * LOAD_ROWS).await);
        }
        (segments, running)
    }

    fn list_loads(&self) -> Vec<Listed> {
        let list =
            |shards: &Shards| [(); LOADS as usize].map(|()| shards.0.running.list(self.table.id, Origin::Client));
        self.nodes.iter().flat_map(list).collect()
    }

    fn packs(&self, node: usize) -> Vec<PathBuf> {
        let folder = fs::read_dir(self.nodes[node].0.disk.note_path("packs")).unwrap();
        folder.map(|entry| entry.unwrap().path()).collect()
    }

    async fn merge_all(&self) {
        for shards in &self.nodes {
            shards.0.catalog.pin().await.unwrap();
            let (absent, account) = (Absent::default(), self.governor.account());
            shards.compact(self.table.id, &mut Vec::new(), &absent, Pace::Full, &account).await.unwrap();
        }
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn their_segments_share_a_pack_whose_damage_or_loss_is_repaired() {
    let cluster = Cluster::start(3, hashed()).await;
    let (segments, _running) = cluster.load_in_parallel().await;
    let copies = || segments.iter().flat_map(|segment| segment.holders.iter().map(move |&holder| (segment, holder)));
    assert_eq!((copies().count(), cluster.files()), (3 * segments.len(), 3 * segments.len()));
    assert!(copies().all(|(it, holder)| cluster.is_sound(it, holder) && !cluster.path(it, holder).exists()));
    let [damaged, lost] = [0, 1].map(|node| cluster.packs(node));
    assert_eq!([damaged.len(), lost.len()], [1, 1]);

    let mut bytes = fs::read(&damaged[0]).unwrap();
    bytes[..20_000].fill(0);
    fs::write(&damaged[0], bytes).unwrap();
    fs::remove_file(&lost[0]).unwrap();
    let unsound = copies().filter(|&(it, holder)| !cluster.is_sound(it, holder)).count();
    assert!((1..=5).contains(&(unsound - segments.len())), "{unsound} of {}", segments.len());
    for node in 0..3 {
        cluster.assert_holds(node, 0..LOADS * LOAD_ROWS).await;
    }
    assert!(copies().all(|(it, holder)| cluster.is_sound(it, holder)));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn they_are_merged_once_all_have_ended_and_in_the_order_of_their_keys() {
    let cluster = Cluster::start(3, hashed()).await;
    let (segments, running) = cluster.load_in_parallel().await;
    cluster.merge_all().await;
    assert_eq!(cluster.files(), 3 * segments.len());
    drop(running);
    cluster.merge_all().await;
    cluster.assert_holds(0, 0..LOADS * LOAD_ROWS).await;
    for segment in segments {
        assert!(cluster.ids(0, Some(vec![segment.shard])).await.unwrap().is_sorted());
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_merge_that_copies_their_pages_is_listed_with_all_of_their_ids_and_hashes() {
    let (cluster, mut sources) = (Cluster::start(1, hashed()).await, Vec::new());
    let shards = cluster.nodes[0].0.catalog.pin().await.unwrap().snapshot().shard_map().shards.clone();
    let rows = 2 * (shards.len() * storage::LEAST_GROUP_ROWS) as i64;
    let running = cluster.list_loads();
    for load in [1, 0, 2] {
        cluster.load(0, load * rows..(load + 1) * rows).await;
    }
    let listed = async |shard: ShardId| -> Vec<Segment> {
        let catalog = &cluster.nodes[0].0.catalog;
        catalog.listed(catalog.pin().await.unwrap().snapshot(), &cluster.table, shard).try_collect().await.unwrap()
    };
    for shard in shards.iter() {
        sources.push((shard.id, listed(shard.id).await));
    }
    let intent = sources[0].1[0].id.intent;
    drop(cluster.nodes[0].0.running.list(cluster.table.id, Origin::Client).of_intent(intent));
    drop(running);
    cluster.merge_all().await;
    for (shard, sources) in sources {
        let [merged] = &listed(shard).await[..] else { panic!("shard {shard} has several segments") };
        assert_eq!(Some(merged.ids), sources.iter().map(|it| it.ids).reduce(model::RowIds::with));
        assert_eq!(Some(merged.hashes), sources.iter().map(|it| it.hashes).reduce(crate::piece::widen));
        assert!(cluster.ids(0, Some(vec![shard])).await.unwrap().is_sorted());
    }
    cluster.assert_holds(0, 0..3 * rows).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn however_few_they_are_merged_after_their_last_commit_even_beside_the_loads_of_other_tables() {
    let cluster = Cluster::start(3, hashed()).await;
    let other = model::TableId(cluster.table.id.0 + 1);
    let list_others = |shards: &Shards| [(); LOADS as usize].map(|()| shards.0.running.list(other, Origin::Client));
    let _others = Vec::from_iter(cluster.nodes.iter().flat_map(list_others));
    let mut writes = Vec::new();
    for load in [2, 0, 1] {
        writes.push(cluster.write(0, rows(load * LOAD_ROWS..(load + 1) * LOAD_ROWS, 1)).await.unwrap());
    }
    let end = |intent: &Intent| {
        for shards in &cluster.nodes {
            drop(shards.0.running.list(cluster.table.id, Origin::Client).of_intent(intent.id()));
        }
    };
    let segments = async || cluster.nodes[0].0.catalog.pin().await.unwrap().snapshot().size(cluster.table.id).segments;
    let last = writes.pop().unwrap();
    let shards = last.1.segments.len() as u64;
    for write in writes {
        end(&write.0);
        cluster.commit(0, write).await;
    }
    end(&last.0);
    cluster.merge_all().await;
    assert_eq!(segments().await, 2 * shards, "the last load has ended, and is about to commit");
    cluster.commit(0, last).await;
    assert_eq!(segments().await, 3 * shards);
    cluster.merge_all().await;
    assert_eq!(segments().await, shards);
    cluster.assert_holds(0, 0..3 * LOAD_ROWS).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_table_that_they_come_back_to_is_not_merged_after_each_of_them() {
    let cluster = Cluster::start(1, hashed()).await;
    let (running, other) = (&cluster.nodes[0].0.running, model::TableId(cluster.table.id.0 + 1));
    let others = [(); LOADS as usize].map(|()| running.list(other, Origin::Client));
    let shards = cluster.nodes[0].0.catalog.pin().await.unwrap().snapshot().shard_map().shards.len() as u64;
    let merged_segments_per_shard = async || {
        cluster.merge_all().await;
        cluster.nodes[0].0.catalog.pin().await.unwrap().snapshot().size(cluster.table.id).segments / shards
    };
    for (load, expected) in (0..).zip([1, 1, 2, 3]) {
        let intent = cluster.load(0, load * 1000..(load + 1) * 1000).await[0].id.intent;
        drop(running.list(cluster.table.id, Origin::Client).of_intent(intent));
        assert_eq!(merged_segments_per_shard().await, expected);
    }
    drop(others);
    assert_eq!(merged_segments_per_shard().await, 1);
    cluster.assert_holds(0, 0..4000).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_sweep_takes_the_packs_of_a_load_that_was_given_up() {
    let cluster = Cluster::start(3, hashed()).await;
    let _running = cluster.list_loads();
    let write = cluster.write(0, rows(0..LOAD_ROWS, 1)).await.unwrap();
    cluster.sweep().await;
    assert!((0..3).all(|node| cluster.packs(node).len() == 1));
    drop(write);
    eventually(async || {
        cluster.sweep().await;
        (0..3).all(|node| cluster.packs(node).is_empty())
    })
    .await;
}
