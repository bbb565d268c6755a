//! Followers that are fed at random moments, in pieces of random sizes, see at every version what the voter saw then.

use std::collections::BTreeMap;

use catalog_state::{User, UserChange, Verifier};
use model::Right;
use rand::{Rng, SeedableRng, rngs::StdRng};

use super::*;

fn verifier(salt: u64) -> Verifier {
    let (iterations, salt) = (1.try_into().unwrap(), salt.to_be_bytes().into());
    Verifier { iterations, salt, stored_key: [0; 32], server_key: [0; 32] }
}

/// All but passwords, which only the latest version must have right.
fn contents(snapshot: &Snapshot) -> String {
    let users = Vec::from_iter(snapshot.users().map(|user| (&user.name, user.id, user.right)));
    let shards = Vec::from_iter(snapshot.shard_map().shards.iter().map(|shard| (shard, snapshot.incoming(shard.id))));
    format!("{users:?} {:?} {shards:?}", snapshot.members())
}

/// Many of these are refused, and change nothing.
fn change_something(bench: &mut Bench, random: &mut StdRng) {
    let (now, id) = (bench.snapshot(), random.random::<u64>());
    let shard = now.shard_map().shards[random.random_range(0..2)].clone();
    let (name, right) = (format!("u{}", random.random_range(0..3)), [Right::Read, Right::Write][id as usize % 2]);
    let known = now.users().find(|user| user.name == name).map(|user| user.id);
    let create = UserChange::Create(User::new(id, name.clone(), right, verifier(id)));
    let users = match (random.random_range(0..9), known, now.incoming(shard.id).first().copied()) {
        (0..4, None, _) => vec![create],
        (0, Some(id), _) => vec![UserChange::Drop { name, id }],
        (1, Some(id), _) => vec![UserChange::Drop { name, id }, create],
        (2, Some(id), _) => vec![UserChange::Alter { name, id, right: Some(right), verifier: None }],
        (3, Some(old), _) => vec![UserChange::Alter { name, id: old, right: None, verifier: Some(verifier(id)) }],
        (4, ..) if now.members().len() < 7 => return drop(bench.join(id.into(), now.members().len() as u16 + 1)),
        (4 | 5, ..) => {
            return drop(bench.step(Step::Begin { shard: shard.id, node: NodeId(random.random_range(1..6)) }));
        }
        (6, _, Some(replica)) => return drop(bench.step(Step::Complete { shard: shard.id, replica })),
        (7, _, Some(replica)) => return drop(bench.step(Step::Drop { shard: shard.id, replica })),
        _ => {
            let replica = shard.replicas[random.random_range(0..shard.replicas.len())];
            return drop(bench.step(Step::Drop { shard: shard.id, replica }));
        }
    };
    bench.write(|_| users.into_iter().map(Change::User).collect()).unwrap();
}

fn check(mirror: &mut Mirror, node: NodeId, history: &BTreeMap<Version, Snapshot>, random: &mut StdRng) {
    let followed = mirror.position().manifests;
    for (version, then) in history.range(..=mirror.version()) {
        if mirror.snapshot_maker(*version).is_err() {
            continue;
        }
        let has = |shard: &&Shard| shard.replicas.iter().chain(then.incoming(shard.id)).any(|it| it.node == node);
        let is_followed = |shard: &Shard| followed.contains(&ManifestId::Shard(shard.id));
        // Shards have no manifests until something is stored.
        assert!(then.shard_map().shards.iter().filter(has).all(is_followed) || mirror.latest().rows(ORDERS) == 0);
        if random.random_bool(0.2) {
            assert_eq!(contents(&mirror.at(*version).unwrap()), contents(then), "at {version}");
        }
    }
    if let Some(then) = history.get(&mirror.version()) {
        assert!(mirror.latest().users().eq(then.users()));
    }
}

#[test]
fn every_version_is_seen_as_it_was_however_the_feed_is_cut() {
    for seed in 0..10 {
        let (mut bench, mut random) = (Bench::new(4), StdRng::seed_from_u64(seed));
        let admin = User::new(0, "root".into(), Right::Admin, verifier(0));
        bench.write(|_| vec![Change::User(UserChange::Create(admin))]).unwrap();
        if seed % 2 == 0 {
            bench.load(ORDERS);
        }
        bench.collect();
        let mut mirrors =
            [(1, 0.9), (2, 0.4), (3, 0.1), (4, 0.4)].map(|(id, pace)| (NodeId(id), pace, mirror(NodeId(id))));
        let mut history = BTreeMap::from([(bench.state.records.version, bench.snapshot())]);
        for _ in 0..200 {
            change_something(&mut bench, &mut random);
            let (version, gc_watermark) = (bench.state.records.version, bench.state.records.gc_watermark);
            history.insert(version, bench.snapshot());
            if random.random_bool(0.04) {
                bench.apply(Command::Collect(Version(random.random_range(gc_watermark.0..=version.0)))).unwrap();
            }
            if random.random_bool(0.05) {
                let loaded = State::load(&bench.rows(), Limits::SMALL).unwrap();
                bench.state = loaded;
            }
            for (node, pace, follower) in &mut mirrors {
                if random.random_bool(0.01) {
                    *follower = mirror(*node);
                }
                while random.random_bool(*pace / 1.5) {
                    let piece_bytes = [1, 100, 10_000][random.random_range(0..3)];
                    let mut update =
                        bench.state.update(&bench.rows(), *node, &follower.position(), piece_bytes).unwrap();
                    let (store, write) = follower.begin(&mut update);
                    check(follower, *node, &history, &mut random);
                    store.write(write);
                    check(follower, *node, &history, &mut random);
                    follower.finish(update);
                    check(follower, *node, &history, &mut random);
                }
            }
        }
    }
}
