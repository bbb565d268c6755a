//! Inlined commits in the state and in the feed, the log of commits, and intents that are opened ahead.

use catalog_state::{
    Deleted, Inlined, KeyClaim, KeyHash, KeyRows, NewKeys, Page, Premise, Wanted,
    samples::vector,
    state::{
        feed::Position,
        inlined,
        objects::Overlay,
        rows::{ReadRows, Space},
    },
};
use model::{ClusterVersion, RowId};
use rand::{prelude::*, rngs::StdRng};

use super::*;
use crate::offer::Offer;

impl Bench {
    fn inlining(nodes: u16) -> Self {
        Self::of_build(ClusterVersion::V3, nodes)
    }

    fn of_build(build: ClusterVersion, nodes: u16) -> Self {
        let mut bench = Self::new(0);
        for node in 1..=nodes {
            bench.apply(Command::JoinWith { build, token: node.into(), profile: profile(node) }).unwrap();
        }
        bench
    }

    /// Adds a row for each hash.
    fn insert(&mut self, table: TableId, hashes: &[u64]) -> Outcome {
        self.write(|intent| vec![insertion(intent, table, hashes)])
    }

    /// Of all that the table has now.
    fn flush_of(&self, table: TableId) -> Option<Change> {
        let unflushed = self.followed().unflushed(table)?;
        Some(Change::Flush { table, after: unflushed.after, through: unflushed.written, tally: unflushed.tally })
    }

    pub(super) fn inlined(&self, wanted: Wanted) -> Result<Vec<(Version, Inlined)>> {
        all_commits(wanted, |wanted| self.state.inlined(&self.rows(), wanted).unwrap())
    }
}

pub(super) fn insertion(intent: IntentId, table: TableId, hashes: &[u64]) -> Change {
    let row =
        |(first, &hash)| KeyRows { hash: KeyHash::new(hash), first, count: 1, columns: 1, values: vec![0; 16].into() };
    let inlined = Inlined { table, write: intent.0, rows: (0..).zip(hashes).map(row).collect(), ..Inlined::default() };
    Change::Inline { inlined: Arc::new(inlined), checked: Version(0) }
}

fn deletion(intent: IntentId, number: u64, checked: Version) -> Change {
    let deleted = vec![Deleted { hash: KeyHash::new(0), id: RowId { write: 1, number } }];
    Change::Inline {
        inlined: Arc::new(Inlined { table: ORDERS, write: intent.0, deleted, ..Inlined::default() }),
        checked,
    }
}

pub(super) fn wanted(snapshot: &Snapshot, table: TableId, hashes: (u64, u64)) -> Option<Wanted> {
    let unflushed = snapshot.unflushed(table)?;
    Some(Wanted { seen_at: snapshot.version(), table, hashes, after: unflushed.after, through: unflushed.written })
}

fn all_commits(mut wanted: Wanted, page: impl Fn(Wanted) -> Result<Page<Inlined>>) -> Result<Vec<(Version, Inlined)>> {
    let mut all = Vec::new();
    while wanted.after < wanted.through {
        let Page { commits, through } = page(wanted)?;
        all.extend(commits);
        wanted.after = through;
    }
    Ok(all)
}

#[test]
fn an_offer_gives_a_mirror_just_the_commits_that_it_still_lacks() {
    let (mut bench, node) = (Bench::inlining(3), NodeId(1));
    // The first write stores the shard map, which is no small commit.
    bench.insert(ORDERS, &[0]).unwrap();
    let mut mirror = mirror(node);
    bench.pull(node, &mut mirror);
    let (asked_at, mut positions) = (mirror.position(), vec![mirror.position()]);
    for hash in 0..3 {
        bench.insert(ORDERS, &[hash]).unwrap();
        bench.pull(node, &mut mirror);
        positions.push(mirror.position());
    }
    let update = |position: &Position| bench.state.small_feed().unwrap().update(node, position, 1 << 20).unwrap();
    let offer = |at: &Position| Offer { position: at.clone(), update: update(at), mark: Default::default() };
    for now in &positions[..3] {
        assert_eq!(model::encode(&offer(&asked_at).after(now).unwrap().0), model::encode(&update(now)));
    }
    assert!(offer(&asked_at).after(&positions[3]).is_none());
    assert!(offer(&positions[1]).after(&asked_at).is_none());
    assert!(offer(&asked_at).after(&Position { manifests: Vec::new(), ..asked_at.clone() }).is_none());
}

#[test]
fn intents_that_are_opened_together_each_commit_once() {
    let mut bench = Bench::inlining(3);
    let last = bench.apply(Command::BeginWrites(3)).unwrap();
    let [used, aborted, open] = [2, 1, 0].map(|back| IntentId(last - back));
    let outcomes = [(); 2].map(|()| bench.commit(used, vec![insertion(used, ORDERS, &[1])]).unwrap());
    assert_eq!((outcomes[0], bench.followed().rows(ORDERS)), (outcomes[1], 1));
    bench.apply(Command::Abort(vec![aborted])).unwrap();
    assert_eq!(refusal(bench.commit(aborted, vec![insertion(aborted, ORDERS, &[1])])), SqlState::SERIALIZATION_FAILURE);
    assert!(bench.commit(open, vec![insertion(used, ORDERS, &[1])]).is_err(), "the rows would have another's ids");
    assert_eq!(bench.begin().0, last + 1);
}

#[test]
fn inlined_rows_leave_with_their_flush_and_are_erased_once_no_snapshot_reads_them() {
    for removal in [None, Some(Change::Truncate(ORDERS)), Some(Change::DropTable(ORDERS))] {
        let mut bench = Bench::inlining(3);
        bench.insert(ORDERS, &[1]).unwrap();
        let (old, flush, shard) = (bench.followed(), bench.flush_of(ORDERS).unwrap(), bench.shard());
        let flush = |intent| vec![flush.clone(), Change::AddSegments(vec![segment(intent, ORDERS, &shard)])];
        bench.join(4, 4).unwrap();
        assert_eq!(bench.shard(), shard, "the cluster is not taken for empty");
        bench.write(|intent| removal.clone().map_or_else(|| flush(intent), |it| vec![it])).unwrap();
        assert!(bench.write(flush).is_err());
        assert_eq!(
            (bench.followed().unflushed(ORDERS), bench.followed().rows(ORDERS)),
            (None, removal.is_none().into())
        );

        let wanted = wanted(&old, ORDERS, (0, u64::MAX)).unwrap();
        bench.apply(Command::Collect(old.version())).unwrap();
        assert_eq!(bench.inlined(wanted).unwrap().len(), 1);
        bench.collect();
        assert_eq!(refusal(bench.inlined(wanted)), SqlState::SNAPSHOT_TOO_OLD);
        assert_eq!(bench.inlined(Wanted { seen_at: bench.state.records.version, ..wanted }), Ok(Vec::new()));
        assert_eq!(
            (inlined::stored_bytes(&bench.rows()).unwrap(), bench.state.listings()),
            (0, removal.is_none().into())
        );
    }
}

#[test]
fn a_commit_beyond_either_bound_is_refused_and_can_bring_files_instead() {
    let (mut bench, limits) = (Bench::inlining(1), Limits::SMALL);
    let fill = |bench: &mut Bench| loop {
        let intent = bench.begin();
        if let Err(error) = bench.commit(intent, vec![insertion(intent, ORDERS, &[1; 32])]) {
            assert_eq!(error.state, SqlState::TOO_MUCH_INLINED);
            bench.commit(intent, add(&segment(intent, ORDERS, &bench.shard()))).unwrap();
            break inlined::stored_bytes(&bench.rows()).unwrap();
        }
    };
    assert_eq!(fill(&mut bench), limits.unflushed_bytes);
    while let Some(flush) = bench.flush_of(ORDERS) {
        bench.write(|_| vec![flush]).unwrap();
        fill(&mut bench);
    }
    assert_eq!(fill(&mut bench), limits.inlined_bytes);
    bench.collect();
    assert_eq!(fill(&mut bench), limits.unflushed_bytes);
}

#[test]
fn inlined_deletions_are_compared_with_each_other_and_with_vectors_both_ways_also_after_a_flush() {
    let mut bench = Bench::inlining(1);
    let read = Version(bench.insert(ORDERS, &[0]).unwrap());
    let shard = bench.shard();
    let by_vector =
        |intent, rows| vec![Change::DeleteRows { vectors: vec![vector(&shard, intent, 1, rows)], checked: read }];
    bench.write(|intent| vec![deletion(intent, 5, read)]).unwrap();
    bench.write(|intent| by_vector(intent, (10, 20))).unwrap();
    let flush = bench.flush_of(ORDERS).unwrap();
    let now = Version(bench.write(|_| vec![flush]).unwrap());
    assert_eq!(refusal(bench.write(|intent| vec![deletion(intent, 5, read)])), SqlState::SERIALIZATION_FAILURE);
    assert_eq!(refusal(bench.write(|intent| vec![deletion(intent, 15, read)])), SqlState::UNCHECKED_DELETIONS);
    assert_eq!(refusal(bench.write(|intent| by_vector(intent, (4, 6)))), SqlState::UNCHECKED_DELETIONS);
    bench.write(|intent| vec![deletion(intent, 6, read)]).unwrap();
    bench.write(|intent| vec![deletion(intent, 15, now)]).unwrap();
    bench.collect();
    assert_eq!(refusal(bench.write(|intent| vec![deletion(intent, 5, read)])), SqlState::SNAPSHOT_TOO_OLD);
}

#[test]
fn a_trimmed_history_is_not_taken_for_one_without_conflicts() {
    let mut bench = Bench::inlining(1);
    bench.write(|_| vec![Change::CreateSchema("gone".into())]).unwrap();
    let since = bench.state.records.version;
    let keys = NewKeys::Listed(vec![[1; 4]]);
    let claim = Change::ClaimKeys(KeyClaim { table: ORDERS, keys, checked: since, turn_millis: 0, waited_millis: 0 });
    bench.write(|intent| vec![claim.clone(), insertion(intent, ORDERS, &[0])]).unwrap();
    bench.write(|_| vec![Change::DropSchema("gone".into())]).unwrap();
    bench.collect();
    let require = |premise| Change::Require { premise, since };
    let bookmark = Change::Bookmark { name: "then".into(), old: None, new: Some(since) };
    let premises = [Premise::SameSchema("gone".into()), Premise::SameView(model::FullName::public("unknown"))];
    for change in premises.map(require).into_iter().chain([claim, bookmark]) {
        assert_eq!(refusal(bench.write(|_| vec![change])), SqlState::SNAPSHOT_TOO_OLD);
    }
    assert_eq!(refusal(bench.write(|_| vec![require(Premise::NotWritten(ORDERS))])), SqlState::SERIALIZATION_FAILURE);
    bench.write(|intent| vec![require(Premise::NotRenamed(ORDERS)), insertion(intent, ORDERS, &[0])]).unwrap();
}

#[test]
fn upkeep_is_in_no_log_and_breaks_no_premise() {
    let mut bench = Bench::inlining(1);
    let start = bench.state.records.version;
    let inserted = Version(bench.insert(ORDERS, &[0]).unwrap());
    let (loaded, since, shard) = (bench.load(ORDERS), bench.state.records.version, bench.shard());
    let compaction = Change::RemoveSegments { table: ORDERS, shard: shard.id, ids: vec![loaded.id] };
    for upkeep in [bench.flush_of(ORDERS).unwrap(), compaction] {
        bench.write(|intent| vec![upkeep, Change::AddSegments(vec![segment(intent, ORDERS, &shard)])]).unwrap();
    }
    bench.write(|_| vec![Change::Require { premise: Premise::NotWritten(ORDERS), since }]).unwrap();
    let log = bench.state.log(&bench.rows(), ORDERS, start, bench.state.records.version).unwrap().unwrap();
    let writes = Vec::from_iter(log.commits.iter().map(|(version, (logged, _))| (*version, logged.write.unwrap())));
    assert_eq!(writes, [(inserted, loaded.id.intent.0 - 1), (since, loaded.id.intent.0)]);
}

#[test]
fn what_a_node_takes_for_complete_is_what_a_voter_would_say_through_moves_splits_and_gaps() {
    let (from_memory, node) = (std::cell::Cell::new(0), NodeId(2));
    for seed in 0..40 {
        let (mut bench, mut dice, mut mirror) = (Bench::inlining(5), StdRng::seed_from_u64(seed), mirror(node));
        mirror.recent.limit_bytes = *[1000, 1 << 20].choose(&mut dice).unwrap();
        bench.insert(ORDERS, &[0]).unwrap();
        let mut snapshots = Vec::new();
        for _ in 0..100 {
            let latest = bench.snapshot();
            let shard = latest.shard_map().shards.choose(&mut dice).unwrap();
            let (low, high) = latest.hashes_of(shard);
            let own = latest.all_replicas(shard).copied().find(|replica| replica.node == node);
            let _may_be_refused = match dice.random_range(0..30) {
                0 => bench.flush_of(ORDERS).map_or(Ok(0), |flush| bench.write(|_| vec![flush])),
                1 => bench.apply(Command::Collect(Version(dice.random_range(0..=latest.version().0)))),
                2 | 3 => bench
                    .step(Step::Cut { shard: shard.id, at: vec![low.midpoint(high)] })
                    .and_then(|_| bench.step(Step::Split(shard.id))),
                4..8 => bench.step(own.map_or(Step::Begin { shard: shard.id, node }, |replica| Step::Release {
                    shard: shard.id,
                    replica,
                })),
                8..11 => bench.insert(REGIONS, &[Snapshot::home_hash(REGIONS)]),
                _ => bench.insert(ORDERS, &dice.random::<[u64; 8]>()),
            };
            if dice.random_bool(0.7) {
                continue;
            }
            bench.pull_piece(node, &mut mirror);
            snapshots.extend(Some(mirror.latest()).filter(|it| it.has_stored_map()));
            snapshots.retain(|it| it.version() >= bench.state.records.gc_watermark);
            let Some(snapshot) = snapshots.choose(&mut dice) else { continue };
            let remade = mirror.snapshot_maker(snapshot.version()).unwrap()();
            let stored = Overlay::default().over(&bench.rows(), snapshot.version()).unflushed(ORDERS).unwrap();
            assert_eq!([snapshot.unflushed(ORDERS), remade.unflushed(ORDERS)], [stored; 2]);
            let shards = snapshot.shard_map().shards.iter().map(|shard| (ORDERS, snapshot.hashes_of(shard)));
            for (table, hashes) in shards.chain([(REGIONS, [Snapshot::home_hash(REGIONS); 2].into())]) {
                let Some(wanted) = wanted(snapshot, table, hashes) else { continue };
                let kept = all_commits(wanted, |wanted| match mirror.recent.page(wanted, 300) {
                    Ok(page) => Ok(page).inspect(|page| from_memory.set(from_memory.get() + page.commits.len())),
                    Err(lacking) => bench.state.inlined(&bench.rows(), lacking).unwrap(),
                });
                assert_eq!(kept, bench.inlined(wanted), "seed {seed}");
            }
        }
    }
    assert!(from_memory.get() > 10_000, "{from_memory:?}");
}

#[test]
fn the_feed_brings_a_node_only_the_rows_of_its_replicas() {
    let (mut bench, node) = (Bench::inlining(12), NodeId(7));
    let mut mirror = mirror(node);
    bench.load(ORDERS);
    bench.pull(node, &mut mirror);
    let shards = bench.snapshot().shard_map().shards.clone();
    bench.insert(ORDERS, &Vec::from_iter(shards.iter().map(|shard| shard.start))).unwrap();
    let brought = bench.state.update(&bench.rows(), node, &mirror.position(), 1 << 20).unwrap().inlined.unwrap();
    let own = shards.iter().filter(|shard| shard.replicas.iter().any(|replica| replica.node == node));
    itertools::assert_equal(brought[0].1.rows.iter().map(|run| run.hash.get()), own.map(|shard| shard.start));
}

#[test]
fn a_long_commit_comes_in_pieces_is_read_by_any_range_and_leaves_no_slice_behind() {
    let (mut bench, mut dice) = (Bench::of_build(ClusterVersion::V10, 3), StdRng::seed_from_u64(0));
    let (intent, checked) = (bench.begin(), bench.state.records.version);
    let hashes = Vec::from_iter((0..200).map(|_| dice.random::<u64>()).chain([0, u64::MAX]));
    let Change::Inline { inlined: mut whole, .. } = insertion(intent, ORDERS, &hashes) else { unreachable!() };
    let deleted = |(number, &hash)| Deleted { hash: KeyHash::new(hash), id: RowId { write: 1, number } };
    Arc::make_mut(&mut whole).deleted = (0..).zip(&hashes[100..]).map(deleted).collect();
    let pieces = Inlined::clone(&whole).divided(500);
    assert!(pieces.len() > 10 && pieces.iter().all(|piece| model::encoded_len(piece) < 520));
    let changes = pieces.into_iter().map(|piece| Change::Inline { inlined: piece.into(), checked }).collect();
    let version = Version(bench.commit(intent, changes).unwrap());

    let ranges = (0..50).map(|_| dice.random::<[u64; 2]>()).map(|[one, other]| (one.min(other), one.max(other)));
    for hashes in ranges.chain([(0, u64::MAX), (0, 0), (u64::MAX, u64::MAX)]) {
        let expected = Vec::from_iter(whole.part(|hash| hash.is_within(hashes)).map(|part| (version, part)));
        assert_eq!(bench.inlined(wanted(&bench.followed(), ORDERS, hashes).unwrap()).unwrap(), expected);
    }
    let prefix = Space::InlinedSlice.key([]);
    let slices = |bench: &Bench| bench.rows().scan::<()>(prefix.clone(), &prefix).unwrap().count();
    assert!(slices(&bench) > 100);
    let flush = bench.flush_of(ORDERS).unwrap();
    bench.write(|_| vec![flush]).unwrap();
    bench.collect();
    assert_eq!((slices(&bench), inlined::stored_bytes(&bench.rows()).unwrap()), (0, 0));
}

#[test]
fn a_node_keeps_its_commits_until_their_flush_and_asks_only_for_those_of_a_gap() {
    let (mut bench, node) = (Bench::inlining(3), NodeId(1));
    let mut mirror = mirror(node);
    mirror.recent.limit_bytes = 1 << 20;
    bench.load(ORDERS);
    bench.pull(node, &mut mirror);
    let mut versions = Vec::new();
    // The feed leaves out what follows the first commit that passes the size of an update.
    for rows in [&[1][..], &[200, 1], &[1]] {
        versions.extend(rows.iter().map(|&rows| Version(bench.insert(ORDERS, &vec![0; rows]).unwrap())));
        bench.pull(node, &mut mirror);
    }
    bench.collect();
    bench.insert(REGIONS, &[Snapshot::home_hash(REGIONS)]).unwrap();
    bench.pull(node, &mut mirror);
    let latest = mirror.latest();
    let all = wanted(&latest, ORDERS, latest.hashes_of(latest.shard_at(0))).unwrap();
    let page = |after| mirror.recent.page(Wanted { after, ..all }, 300).map(|it| it.through).map_err(|it| it.through);
    assert_eq!([all.after, versions[0], versions[2]].map(page), [Ok(versions[0]), Err(versions[2]), Ok(versions[3])]);
}
