//! Random commands, sensible or not, against a plain record of what each version should show.

use std::collections::{BTreeMap, BTreeSet};

use catalog_state::state::Intents;
use rand::{Rng, SeedableRng, rngs::StdRng, seq::IndexedRandom};

use super::*;

const NODES: u16 = 6;

/// The segments of each table and shard.
type Contents = BTreeSet<(TableId, ShardId, SegmentId)>;

struct Run {
    bench: Bench,
    random: StdRng,
    /// Writes that have staged a segment on the replicas as they were then.
    staged: Vec<Segment>,
    contents: Contents,
    history: BTreeMap<Version, (Contents, Vec<Shard>)>,
    mirrors: Vec<Mirror>,
    /// The files that each replica has been told about and has not deleted.
    files: BTreeSet<(NodeId, u64, ShardId, SegmentId)>,
    moves: usize,
    /// For each mirror, as they were when it was last up to date.
    intents: Vec<Intents>,
    /// How often a mirror was left in the middle of an update.
    interrupted: usize,
}

#[test]
fn every_mirror_shows_every_version_as_it_was_and_no_needed_file_is_deleted() {
    let (mut moves, mut interrupted) = (0, 0);
    for seed in 0..40 {
        let mut run = Run {
            bench: Bench { piece_bytes: 100, ..Bench::new(NODES) },
            random: StdRng::seed_from_u64(seed),
            staged: Vec::new(),
            contents: Contents::new(),
            history: BTreeMap::new(),
            mirrors: (1..=NODES).map(|node| mirror(NodeId(node.into()))).collect(),
            files: BTreeSet::new(),
            moves: 0,
            intents: vec![Intents::default(); NODES.into()],
            interrupted: 0,
        };
        println!("seed {seed}");
        for _ in 0..600 {
            run.act();
            let shards = run.bench.snapshot().shard_map().shards.clone();
            run.history.insert(run.bench.state.records.version, (run.contents.clone(), shards));
            run.pull_and_sweep();
            run.check_holders();
        }
        assert_eq!(State::load(&run.bench.rows(), Limits::SMALL).unwrap(), run.bench.state);
        run.bench.collect();
        assert_eq!(run.bench.state.listings(), run.contents.len() as u64);
        moves += run.moves;
        interrupted += run.interrupted;
    }
    assert!(moves > 100, "only {moves} complete replicas were dropped");
    assert!(interrupted > 1000, "only {interrupted} updates were interrupted");
}

impl Run {
    fn act(&mut self) {
        let snapshot = self.bench.snapshot();
        let shard = snapshot.shard_map().shards[..2].choose(&mut self.random).unwrap();
        let table = *[ORDERS, REGIONS].choose(&mut self.random).unwrap();
        let replicas = [&shard.replicas, snapshot.incoming(shard.id)].concat();
        let replica = *replicas.choose(&mut self.random).unwrap();
        match self.random.random_range(0..40) {
            0..6 => {
                let holders: Vec<_> = replicas.iter().copied().filter(|_| self.random.random_bool(0.85)).collect();
                let segment = Segment { holders, ..segment(self.bench.begin(), table, shard) };
                self.files.extend(
                    segment.holders.iter().map(|replica| (replica.node, replica.generation, shard.id, segment.id)),
                );
                self.staged.push(segment);
            }
            6..11 if !self.staged.is_empty() => {
                let segment = self.staged.swap_remove(self.random.random_range(0..self.staged.len()));
                if self.random.random_bool(0.1) {
                    self.bench.apply(Command::Abort(vec![segment.id.intent])).unwrap();
                }
                if self.bench.commit(segment.id.intent, add(&segment)).is_ok() {
                    self.contents.insert((segment.table, segment.shard, segment.id));
                }
            }
            11 => {
                self.bench.write(|_| vec![Change::Truncate(table)]).unwrap();
                self.contents.retain(|segment| segment.0 != table);
            }
            12 | 13 => {
                if let Some((table, shard, id)) = self.contents.pop_first() {
                    self.bench.write(|_| vec![Change::RemoveSegments { table, shard, ids: vec![id] }]).unwrap();
                }
            }
            14..18 => drop(
                self.bench
                    .step(Step::Begin { shard: shard.id, node: NodeId(self.random.random_range(1..=NODES).into()) }),
            ),
            18..27 => {
                let copied =
                    self.contents.iter().filter(|segment| segment.1 == shard.id && self.random.random_bool(0.95));
                let segments: Vec<_> = copied.map(|&(table, _, id)| (table, id)).collect();
                self.files.extend(segments.iter().map(|&(_, id)| (replica.node, replica.generation, shard.id, id)));
                self.bench.step(Step::Hold { shard: shard.id, replica, segments, confirmed: Version(0) }).unwrap();
            }
            27..32 => drop(self.bench.step(Step::Complete { shard: shard.id, replica })),
            32 => drop(self.bench.step(Step::MakeFirst { shard: shard.id, replica })),
            33..38 => {
                let is_dropped = self.bench.step(Step::Drop { shard: shard.id, replica }).is_ok();
                self.moves += usize::from(is_dropped && shard.replicas.contains(&replica));
            }
            _ => {
                drop(self.bench.apply(Command::Collect(Version(
                    snapshot.version().0.saturating_sub(self.random.random_range(0..8)),
                ))))
            }
        }
    }

    fn pull_and_sweep(&mut self) {
        let position = self.random.random_range(0..self.mirrors.len());
        let (node, mirror) = (NodeId(position as u32 + 1), &mut self.mirrors[position]);
        // The state moves on between the pieces of an update, and the mirror is read in the middle of one.
        let is_whole = self.random.random_bool(0.3);
        if is_whole {
            // The first may only finish an earlier update.
            self.bench.pull(node, mirror);
            self.bench.pull(node, mirror);
        }
        self.bench.pull_piece(node, mirror);
        self.interrupted += usize::from(mirror.position().cursor.is_some());
        let (gc_watermark, is_current) =
            (self.bench.state.records.gc_watermark, mirror.version() == self.bench.state.records.version);
        if is_current && mirror.position().cursor.is_none() {
            self.intents[position] = self.bench.state.intents().clone();
        }
        for (&version, (contents, shards)) in self.history.range(..=mirror.version()).rev().take(12) {
            if version < gc_watermark {
                assert!(!is_whole || refusal(mirror.at(version)) == SqlState::SNAPSHOT_TOO_OLD);
                continue;
            }
            let snapshot = mirror.at(version).unwrap();
            assert_eq!(&snapshot.shard_map().shards, shards);
            assert_eq!(snapshot.rows(ORDERS) + snapshot.rows(REGIONS), contents.len() as u64);
            let own = shards.iter().filter(|shard| shard.replicas.iter().any(|replica| replica.node == node));
            for (table, manifest) in
                own.map(|shard| (ORDERS, ManifestId::Shard(shard.id))).chain([(REGIONS, ManifestId::Replicated)])
            {
                let listed = listed(mirror, version, manifest, table);
                assert!(!is_whole || listed == self.bench.segments(version, manifest, table).unwrap());
                let expected = contents.iter().filter(|segment| {
                    segment.0 == table && [ManifestId::Replicated, ManifestId::Shard(segment.1)].contains(&manifest)
                });
                assert_eq!(
                    listed.iter().map(|segment| segment.id).collect::<BTreeSet<_>>(),
                    expected.map(|segment| segment.2).collect()
                );
            }
        }
        assert!(mirror.at(Version(mirror.version().0 + 1)).is_err());
        for shard in self.bench.snapshot().shard_map().shards.iter().take(2) {
            let is_unheld = |segment: &Segment| segment.holders.iter().all(|holder| holder.node != node);
            let ids = |segments: &mut dyn Iterator<Item = Segment>| BTreeSet::from_iter(segments.map(|it| it.id));
            if is_whole && shard.replicas.iter().any(|replica| replica.node == node) {
                assert_eq!(ids(&mut mirror.unheld(shard.id)), ids(&mut mirror.present(shard.id).filter(is_unheld)));
            }
        }
        let needed = mirror.needed(self.intents[position].clone());
        self.files.retain(|&(holder, generation, _, id)| holder != node || needed.segment(generation, id));
    }

    /// Every version from the GC watermark on finds each of its segments on two of the replicas that it names.
    fn check_holders(&self) {
        for (contents, shards) in self.history.range(self.bench.state.records.gc_watermark..).map(|(_, state)| state) {
            for &(_, shard, id) in contents {
                let replicas = &shards.iter().find(|other| other.id == shard).unwrap().replicas;
                assert!(
                    replicas
                        .iter()
                        .filter(|replica| self.files.contains(&(replica.node, replica.generation, shard, id)))
                        .count()
                        >= 2
                );
            }
        }
    }
}
