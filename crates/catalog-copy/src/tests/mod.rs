//! The state machine on a disk in memory, and the mirrors that follow it. There is no Raft and no network.

mod builds;
mod copies;
mod deletions;
mod feed;
mod history;
mod inlined;
mod parts;
mod past_states;
mod random;
mod restarts;
mod splits;
mod stages;
mod temporary;

use std::sync::Arc;

use catalog_state::{
    Change, IntentId, Limits, MemberState, Segment, SegmentId, Step,
    member::Profile,
    samples::{ORDERS, profile, segment, table},
    segment::ManifestId,
    state::{
        Command, Outcome, State,
        feed::Update,
        intents::REMEMBERED_OUTCOMES,
        manifests,
        rows::{ROWS, Rows},
    },
};
use model::{Distribution, NodeId, Replica, Result, Shard, ShardId, SqlState, Table, TableId, Version};
use redb::{Database, WriteTransaction, backends::InMemoryBackend};

use crate::{Snapshot, mirror::Mirror};

const REGIONS: TableId = TableId(2);

struct Bench {
    state: State,
    piece_bytes: usize,
    transaction: WriteTransaction,
    _database: Database,
}

impl Bench {
    /// A cluster with a hashed and a replicated table, both empty.
    fn new(nodes: u16) -> Self {
        let database = Database::builder().create_with_backend(InMemoryBackend::new()).unwrap();
        let transaction = database.begin_write().unwrap();
        let state = State::load(&Rows(transaction.open_table(ROWS).unwrap()), Limits::SMALL).unwrap();
        let mut bench = Self { state, piece_bytes: Limits::SMALL.piece_bytes, transaction, _database: database };
        (1..=nodes).for_each(|node| drop(bench.join(node.into(), node)));
        let regions = Table { distribution: Distribution::Replicated, ..table(REGIONS, "regions") };
        bench
            .write(|_| vec![Change::CreateTable(table(ORDERS, "orders").into()), Change::CreateTable(regions.into())])
            .unwrap();
        bench
    }

    fn rows(&self) -> Rows<'_> {
        Rows(self.transaction.open_table(ROWS).unwrap())
    }

    fn apply(&mut self, command: Command) -> Outcome {
        self.state.apply(&mut Rows(self.transaction.open_table(ROWS).unwrap()), command).unwrap()
    }

    fn join(&mut self, token: u128, port: u16) -> Outcome {
        self.apply(Command::Join { token, profile: profile(port) })
    }

    fn begin(&mut self) -> IntentId {
        IntentId(self.apply(Command::BeginWrite).unwrap())
    }

    fn commit(&mut self, intent: IntentId, changes: Vec<Change>) -> Outcome {
        catalog_state::state::parts::commands(intent, changes, Limits::SMALL)
            .into_iter()
            .try_fold(0, |_, command| self.apply(command))
    }

    fn write(&mut self, changes: impl FnOnce(IntentId) -> Vec<Change>) -> Outcome {
        let intent = self.begin();
        self.commit(intent, changes(intent))
    }

    /// Adds a segment to the first shard, on all of its complete replicas.
    fn load(&mut self, table: TableId) -> Segment {
        let intent = self.begin();
        let segment = segment(intent, table, &self.shard());
        self.commit(intent, add(&segment)).unwrap();
        segment
    }

    fn step(&mut self, step: Step) -> Outcome {
        self.apply(Command::Move(vec![step]))
    }

    /// Begins a replica of the first shard on a node that has none.
    fn begin_replica(&mut self, node: NodeId) -> Replica {
        let shard = self.shard().id;
        self.step(Step::Begin { shard, node }).unwrap();
        *self.snapshot().incoming(shard).last().unwrap()
    }

    fn fill(&mut self, replica: Replica, segments: &[&Segment]) -> Outcome {
        let (shard, segments) = (self.shard().id, segments.iter().map(|segment| (segment.table, segment.id)).collect());
        self.step(Step::Hold { shard, replica, segments, confirmed: self.state.records.version })?;
        self.step(Step::Complete { shard, replica })
    }

    fn snapshot(&self) -> Snapshot {
        Snapshot::latest(&self.state.records)
    }

    /// What a node that starts now sees.
    fn followed(&self) -> Arc<Snapshot> {
        let mut mirror = mirror(NodeId(1));
        self.pull(NodeId(1), &mut mirror);
        mirror.latest()
    }

    fn shard(&self) -> Shard {
        self.snapshot().shard_map().shards[0].clone()
    }

    fn segments(&self, version: Version, manifest: ManifestId, table: TableId) -> Result<Vec<Segment>> {
        all_pages(|after| self.state.segments(&self.rows(), version, manifest, table, after).unwrap())
    }

    /// Returns the bytes of all pieces.
    fn pull(&self, node: NodeId, mirror: &mut Mirror) -> usize {
        let mut bytes = self.pull_piece(node, mirror);
        while mirror.position().cursor.is_some() {
            bytes += self.pull_piece(node, mirror);
        }
        bytes
    }

    fn pull_piece(&self, node: NodeId, mirror: &mut Mirror) -> usize {
        let (position, piece_bytes) = (mirror.position(), self.piece_bytes);
        let from_rows = |piece_bytes| self.state.update(&self.rows(), node, &position, piece_bytes).unwrap();
        let from_memory = self.state.small_feed().and_then(|feed| feed.update(node, &position, piece_bytes));
        if let Some(from_memory) = &from_memory {
            let gist = |update: &Update| {
                let mut inlined = update.inlined.clone().unwrap();
                inlined.sort_by_key(|(version, inlined)| (*version, inlined.table));
                (update.version, update.gc_watermark, update.is_only_inlined(), update.objects.clone(), inlined)
            };
            assert_eq!(gist(from_memory), gist(&from_rows(1 << 30)));
        }
        let message = model::encode(&from_memory.unwrap_or_else(|| from_rows(piece_bytes)));
        let mut update: Update = model::decode(&message).unwrap();
        if !mirror.begin_without_store(&mut update) {
            let (store, write) = mirror.begin(&mut update);
            store.write(write);
        }
        mirror.finish(update);
        message.len()
    }

    fn needs(&self, replica: Replica, id: SegmentId) -> bool {
        let mut mirror = mirror(replica.node);
        self.pull(replica.node, &mut mirror);
        mirror.needed(self.state.intents().clone()).segment(replica.generation, id)
    }

    fn collect(&mut self) {
        self.apply(Command::Collect(self.state.records.version)).unwrap();
    }
}

fn mirror(node: NodeId) -> Mirror {
    Mirror::new(node, std::env::temp_dir(), Limits::SMALL)
}

fn listed(mirror: &Mirror, version: Version, manifest: ManifestId, table: TableId) -> Vec<Segment> {
    all_pages(|after| Ok(mirror.segments(version, manifest, table, after)?.expect("it follows its own shards")()))
        .unwrap()
}

fn all_pages(page_after: impl Fn(Option<SegmentId>) -> Result<Vec<Segment>>) -> Result<Vec<Segment>> {
    let mut all: Vec<Segment> = Vec::new();
    loop {
        let page = page_after(all.last().map(|last| last.id))?;
        assert!(page.len() <= Limits::SMALL.page_segments);
        let is_last = page.len() < Limits::SMALL.page_segments;
        all.extend(page);
        if is_last {
            return Ok(all);
        }
    }
}

fn add(segment: &Segment) -> Vec<Change> {
    vec![Change::AddSegments(vec![segment.clone()])]
}

fn refusal<T: std::fmt::Debug>(outcome: Result<T>) -> SqlState {
    outcome.unwrap_err().state
}

#[test]
fn a_join_lays_out_afresh_only_while_nothing_is_stored_or_being_written() {
    let mut bench = Bench::new(3);
    let shards = |bench: &Bench| bench.snapshot().shard_map().shards.len();
    bench.join(4, 4).unwrap();
    assert_eq!(shards(&bench), 16);
    let intent = bench.begin();
    bench.join(5, 5).unwrap();
    bench.commit(intent, add(&segment(intent, ORDERS, &bench.shard()))).unwrap();
    bench.join(6, 6).unwrap();
    bench.write(|_| vec![Change::DropTable(ORDERS)]).unwrap();
    bench.join(7, 7).unwrap();
    assert_eq!(shards(&bench), 16, "an older snapshot still sees the segment");
    bench.collect();
    bench.join(8, 8).unwrap();
    assert_eq!(shards(&bench), 32);
}

#[test]
fn rows_cut_up_by_an_earlier_layout_are_refused_even_when_topped_up() {
    let mut bench = Bench::new(3);
    bench.join(4, 4).unwrap();
    let earlier = bench.shard();
    bench.join(5, 5).unwrap();
    let intent = bench.begin();
    assert_eq!(bench.shard().id, earlier.id);
    let mut segment = segment(intent, ORDERS, &earlier);
    segment.holders.extend(bench.shard().replicas);
    assert_eq!(refusal(bench.commit(intent, add(&segment))), SqlState::SERIALIZATION_FAILURE);
}

#[test]
fn a_token_joins_once_and_a_new_one_supersedes_the_node_at_its_address() {
    let mut bench = Bench::new(3);
    assert_eq!(bench.join(2, 2), Ok(2));
    assert_eq!(bench.join(99, 2), Ok(4));
    assert_eq!(bench.snapshot().member(NodeId(2)).unwrap().state, MemberState::Superseded);
    bench
        .apply(Command::Return { node: NodeId(2), token: 2, incarnation: Default::default(), profile: profile(20) })
        .unwrap();
    assert!(bench.snapshot().members().iter().all(|member| member.state == MemberState::Active));
}

#[test]
fn a_drain_outlasts_a_start_without_the_disk() {
    for is_superseded_first in [false, true] {
        let mut bench = Bench::new(4);
        let mut commands = [Command::Drain(NodeId(2)), Command::Join { token: 99, profile: profile(2) }];
        commands.rotate_left(is_superseded_first.into());
        let back = Command::Return { node: NodeId(2), token: 2, incarnation: Default::default(), profile: profile(2) };
        let state = |bench: &Bench| bench.snapshot().member(NodeId(2)).unwrap().state;
        commands.into_iter().chain([back.clone()]).for_each(|command| _ = bench.apply(command).unwrap());
        assert_eq!(state(&bench), MemberState::Draining);

        bench.collect();
        assert_eq!(state(&bench), MemberState::Drained);
        bench.join(100, 2).unwrap();
        bench.apply(back).unwrap();
        bench.collect();
        assert_eq!(state(&bench), MemberState::Drained);
    }
}

#[test]
fn a_refused_commit_changes_nothing_and_stays_refused() {
    let mut bench = Bench::new(3);
    let (intent, before) = (bench.begin(), bench.state.records.version);
    let mut changes = add(&segment(intent, ORDERS, &bench.shard()));
    let view = model::View {
        id: None,
        name: model::FullName::public("regions"),
        sql: String::new(),
        columns: vec![],
        sources: vec![],
        written: None,
        properties: Default::default(),
    };
    changes.push(Change::CreateView { view: view.into(), replace: true });
    assert_eq!(refusal(bench.commit(intent, changes.clone())), SqlState::DUPLICATE_TABLE);
    assert_eq!((bench.state.records.version, bench.state.listings()), (before, 0));
    bench.write(|_| vec![Change::DropTable(REGIONS)]).unwrap();
    assert_eq!(refusal(bench.commit(intent, changes)), SqlState::DUPLICATE_TABLE);
}

#[test]
fn a_commit_spans_tables_and_applies_its_parts_in_order() {
    let mut bench = Bench::new(3);
    bench.load(ORDERS);
    let (intent, shard) = (bench.begin(), bench.shard());
    let mut changes = vec![Change::DropTable(ORDERS), Change::CreateTable(table(TableId(3), "orders").into())];
    changes.push(Change::AddSegments(vec![segment(intent, TableId(3), &shard), segment(intent, REGIONS, &shard)]));
    let version = Version(bench.commit(intent, changes).unwrap());
    assert_eq!([1, 2, 3].map(|table| bench.followed().rows(TableId(table))), [0, 1, 1]);
    let orders = |version| bench.segments(version, ManifestId::Shard(shard.id), ORDERS).unwrap().len();
    assert_eq!((orders(Version(version.0 - 1)), orders(version)), (1, 0));
}

#[test]
fn an_aborted_write_cannot_commit_and_a_forgotten_outcome_is_unknown() {
    let mut bench = Bench::new(1);
    let intent = bench.begin();
    bench.apply(Command::Abort(vec![intent])).unwrap();
    assert_eq!(refusal(bench.commit(intent, Vec::new())), SqlState::SERIALIZATION_FAILURE);
    for _ in 1..REMEMBERED_OUTCOMES {
        let later = bench.begin();
        bench.apply(Command::Abort(vec![later])).unwrap();
    }
    bench.begin();
    assert_eq!(refusal(bench.commit(intent, Vec::new())), SqlState::COMPLETION_UNKNOWN);
}

#[test]
fn of_two_writes_that_replace_a_segment_the_second_fails() {
    let mut bench = Bench::new(3);
    let old = bench.load(ORDERS);
    let shard = bench.shard();
    let replace = |intent| {
        [
            vec![Change::RemoveSegments { table: ORDERS, shard: shard.id, ids: vec![old.id] }],
            add(&segment(intent, ORDERS, &shard)),
        ]
        .concat()
    };
    bench.write(replace).unwrap();
    assert_eq!(refusal(bench.write(replace)), SqlState::SERIALIZATION_FAILURE);
    assert_eq!(bench.followed().rows(ORDERS), 1);
}

#[test]
fn a_load_that_a_move_overtook_must_top_up() {
    let mut bench = Bench::new(4);
    let (intent, shard) = (bench.begin(), bench.shard());
    let mut staged = Segment { holders: shard.replicas[..2].to_vec(), ..segment(intent, ORDERS, &shard) };
    let new = bench.begin_replica(NodeId(4));
    bench.fill(new, &[]).unwrap();
    bench.step(Step::Drop { shard: shard.id, replica: shard.replicas[0] }).unwrap();
    assert_eq!(refusal(bench.commit(intent, add(&staged))), SqlState::STALE_HOLDERS);
    staged.holders.push(new);
    assert_eq!(refusal(bench.commit(intent, add(&staged))), SqlState::STALE_HOLDERS, "it counts on three");
    staged.holders.remove(0);
    let version = Version(bench.commit(intent, add(&staged)).unwrap());
    assert_eq!(
        bench.segments(version, ManifestId::Shard(shard.id), ORDERS).unwrap()[0].holders,
        [shard.replicas[1], new]
    );
}

#[test]
fn a_replica_and_its_successor_in_the_same_domain_are_not_enough_for_a_write() {
    let mut bench = Bench::new(3);
    bench.load(ORDERS);
    bench.join(4, 4).unwrap();
    for node in 1..=4 {
        let profile = Profile { domain: format!("machine{}", node % 3), ..profile(node) };
        bench
            .apply(Command::Return {
                node: NodeId(node.into()),
                token: node.into(),
                incarnation: Default::default(),
                profile,
            })
            .unwrap();
    }
    let loaded = bench.segments(bench.snapshot().version(), ManifestId::Shard(bench.shard().id), ORDERS).unwrap();
    let new = bench.begin_replica(NodeId(4));
    bench.fill(new, &[&loaded[0]]).unwrap();
    let (intent, shard) = (bench.begin(), bench.shard());
    let held_by = |nodes: [u32; 2]| {
        let holders = shard.replicas.iter().filter(|replica| nodes.contains(&replica.node.0)).copied().collect();
        add(&Segment { holders, ..segment(intent, ORDERS, &shard) })
    };
    assert_eq!(refusal(bench.commit(intent, held_by([1, 4]))), SqlState::STALE_HOLDERS);
    bench.commit(intent, held_by([2, 4])).unwrap();
}

#[test]
fn a_replica_is_complete_only_with_the_loads_that_overtook_it() {
    let mut bench = Bench::new(4);
    let before = bench.load(ORDERS);
    let new = bench.begin_replica(NodeId(4));
    let during = bench.load(REGIONS);
    assert_eq!(refusal(bench.fill(new, &[&before])), SqlState::STALE_HOLDERS);
    assert!(bench.step(Step::MakeFirst { shard: before.shard, replica: new }).is_err());
    bench.fill(new, &[&during]).unwrap();
    bench.step(Step::MakeFirst { shard: before.shard, replica: new }).unwrap();
    assert_eq!(bench.shard().replicas[0], new);
}

#[test]
fn a_replica_is_dropped_only_when_every_segment_has_three_other_holders() {
    let mut bench = Bench::new(4);
    let (loaded, shard) = (bench.load(ORDERS), bench.shard());
    let drop_first = Step::Drop { shard: shard.id, replica: shard.replicas[0] };
    assert_eq!(refusal(bench.step(drop_first.clone())), SqlState::STALE_HOLDERS);
    let new = bench.begin_replica(NodeId(4));
    bench.fill(new, &[&loaded]).unwrap();
    bench
        .step(Step::Lose { shard: shard.id, replica: shard.replicas[1], segments: vec![(ORDERS, loaded.id)] })
        .unwrap();
    assert_eq!(refusal(bench.step(drop_first.clone())), SqlState::STALE_HOLDERS);
    bench.fill(shard.replicas[1], &[&loaded]).unwrap();
    bench.step(drop_first).unwrap();
}

/// StarRocks 29530: a shard moved away and back, and a late delete took the only replica.
#[test]
fn a_shard_that_comes_back_is_another_replica() {
    let mut bench = Bench::new(4);
    let (loaded, shard) = (bench.load(ORDERS), bench.shard());
    let (old, away) = (shard.replicas[0], bench.begin_replica(NodeId(4)));
    bench.fill(away, &[&loaded]).unwrap();
    bench.step(Step::Drop { shard: shard.id, replica: old }).unwrap();
    assert!(bench.needs(old, loaded.id), "an older snapshot still reads it");
    let back = bench.begin_replica(old.node);
    assert!(bench.fill(old, &[&loaded]).is_err());
    bench.fill(back, &[&loaded]).unwrap();
    bench.step(Step::Drop { shard: shard.id, replica: old }).unwrap();
    bench.collect();
    assert!(bench.shard().replicas.contains(&back));
    assert_eq!((bench.needs(old, loaded.id), bench.needs(back, loaded.id)), (false, true));
}

#[test]
fn a_member_is_removed_only_when_drained_of_replicas_and_its_vote() {
    let mut bench = Bench::new(2);
    let loaded = bench.load(ORDERS);
    bench.apply(Command::SetVoters(vec![NodeId(1), NodeId(2)])).unwrap();
    bench.step(Step::Drain(NodeId(2))).unwrap();
    assert!(bench.step(Step::Drain(NodeId(1))).is_err());
    for shard in bench.snapshot().shard_map().shards.clone() {
        assert!(bench.step(Step::Remove(NodeId(2))).is_err());
        let replica = *shard.replicas.iter().find(|replica| replica.node == NodeId(2)).unwrap();
        bench.step(Step::Drop { shard: shard.id, replica }).unwrap();
    }
    assert!(bench.step(Step::Remove(NodeId(2))).is_err());
    bench.apply(Command::SetVoters(vec![NodeId(1)])).unwrap();
    bench.step(Step::Remove(NodeId(2))).unwrap();
    assert_eq!(
        manifests::find(&bench.rows(), ManifestId::Shard(loaded.shard), ORDERS, loaded.id)
            .unwrap()
            .unwrap()
            .segment
            .holders
            .len(),
        1
    );
}

#[test]
fn a_node_of_400_is_sent_only_its_part_of_a_load_and_a_join() {
    let mut bench = Bench::new(399);
    let mut mirror = mirror(NodeId(7));
    let mut pull_bytes = |bench: &Bench| bench.pull(NodeId(7), &mut mirror);
    bench.join(400, 400).unwrap();
    pull_bytes(&bench);
    bench.join(401, 401).unwrap();
    assert!(pull_bytes(&bench) < 100);
    let intent = bench.begin();
    pull_bytes(&bench);
    let segments = bench.snapshot().shard_map().shards.iter().map(|shard| segment(intent, ORDERS, shard)).collect();
    bench.commit(intent, vec![Change::AddSegments(segments)]).unwrap();
    // Twelve listings, each with its ranges of hashes and of row ids.
    let bytes = pull_bytes(&bench);
    assert!(bytes < 700, "{bytes}");
}
