//! What clones and past states take of the voters' disks, and the times that they get.

use std::collections::BTreeMap;

use catalog_state::{Decision, Stamp, VoterRoom, Wanted, state::inlined::stored_bytes};
use model::ClusterVersion;
use rand::{prelude::*, rngs::StdRng};

use super::{
    inlined::{insertion, wanted},
    *,
};

const SECOND: i64 = 1_000_000;

fn newest() -> Bench {
    let mut bench = Bench::new(0);
    bench.apply(Command::JoinWith { build: ClusterVersion::NEWEST, token: 1, profile: profile(1) }).unwrap();
    // Those of past states follow these.
    (0..300).for_each(|_| drop(bench.apply(Command::ReserveTableId)));
    bench
}

fn decided(mut changes: Vec<Change>, seconds: i64, room: VoterRoom) -> Vec<Change> {
    let time = Stamp::exactly(seconds * SECOND);
    changes.extend([Change::Time(time.micros), Change::Decided(Decision { time, room })]);
    changes
}

fn cloning(source: TableId, id: TableId) -> Vec<Change> {
    vec![Change::CreateTable(table(id, &format!("t{id}")).into()), Change::Clone { source, table: id }]
}

#[test]
fn clones_store_and_flush_no_inlined_commit_again_and_the_last_reader_frees_each() {
    for seed in 0..20 {
        let (mut bench, mut random) = (newest(), StdRng::seed_from_u64(seed));
        // The unflushed commits of each table, and the size of each of those.
        let (mut tables, mut bytes) = (BTreeMap::from([(ORDERS, Vec::<Version>::new())]), 0);
        for id in (100..250).map(TableId) {
            let (table, mut commits) = tables.clone().into_iter().choose(&mut random).unwrap();
            match random.random_range(0..10) {
                0..4 => commits.push(Version(bench.write(|intent| vec![insertion(intent, table, &[1])]).unwrap())),
                4 | 5 => {
                    bench.write(|_| cloning(table, id)).unwrap();
                    tables.insert(id, commits.clone());
                }
                6 if let Some(unflushed) = bench.followed().unflushed(table) => {
                    let flushed = Vec::from_iter(commits.drain(..random.random_range(1..=commits.len())));
                    let (count, through) = (flushed.len() as u64, flushed[flushed.len() - 1]);
                    let tally = catalog_state::Tally { rows: count, deleted: 0, bytes: count * bytes };
                    let (flush, shard) =
                        (Change::Flush { table, after: unflushed.after, through, tally }, bench.shard());
                    let file = |intent| Segment { rows: count, ..segment(intent, table, &shard) };
                    let before = bench.followed();
                    bench.write(|intent| [add(&file(intent)), vec![flush]].concat()).unwrap();
                    let after = bench.followed();
                    for (&other, theirs) in &mut tables {
                        assert_eq!(before.rows(other), after.rows(other));
                        let is_flushed = before.unflushed(other) != after.unflushed(other);
                        assert_eq!(is_flushed, theirs.starts_with(&flushed), "seed {seed}");
                        theirs.drain(..if is_flushed { flushed.len() } else { 0 });
                    }
                }
                7 => {
                    bench.write(|_| vec![Change::Truncate(table)]).unwrap();
                    commits.clear();
                }
                8 if table != ORDERS => {
                    bench.write(|_| vec![Change::DropTable(table)]).unwrap();
                    tables.remove(&table);
                    continue;
                }
                _ => {}
            }
            tables.insert(table, commits);
            let latest = bench.followed();
            bytes = latest.unflushed(table).map_or(bytes, |it| it.tally.bytes / it.tally.rows);
            if random.random_bool(0.3) {
                bench.collect();
                let distinct = std::collections::BTreeSet::from_iter(tables.values().flatten()).len() as u64;
                assert_eq!(stored_bytes(&bench.rows()).unwrap(), distinct * bytes, "seed {seed}");
            }
            for (&table, commits) in &tables {
                let read = |wanted: Wanted| bench.inlined(wanted).unwrap();
                let found = wanted(&latest, table, (0, u64::MAX)).map(read).unwrap_or_default();
                assert!(found.iter().all(|(_, inlined)| inlined.table == table));
                assert_eq!(Vec::from_iter(found.into_iter().map(|it| it.0)), *commits, "seed {seed}");
            }
        }
    }
}

#[test]
fn on_short_disks_a_drop_keeps_no_state_and_a_clone_is_refused() {
    let room = |bytes| VoterRoom { free_bytes: bytes + (1 << 20), growth_bytes: bytes, history_bytes: bytes };
    for (bytes, fits) in [(1 << 20, true), (20_000, false)] {
        let mut bench = newest();
        (0..100).for_each(|_| drop(bench.load(ORDERS)));
        let cloned = bench.write(|_| decided(cloning(ORDERS, TableId(100)), 1, room(bytes)));
        assert_eq!(cloned.err().map(|it| it.state), (!fits).then_some(SqlState::DISK_FULL));
        bench.write(|_| decided(vec![Change::DropTable(ORDERS)], 100, room(bytes))).unwrap();
        assert_eq!(bench.followed().past_states().len(), fits.into());
    }
}

#[test]
fn commits_between_two_looks_at_the_disks_share_their_room() {
    let (mut bench, room) = (newest(), VoterRoom { growth_bytes: 1 << 20, ..VoterRoom::UNLIMITED });
    (0..100).for_each(|_| drop(bench.load(ORDERS)));
    let mut clone = |id, seconds| bench.write(|_| decided(cloning(ORDERS, TableId(id)), seconds, room)).is_ok();
    assert!((10..40).contains(&(100..200).filter(|&id| clone(id, 1)).count()));
    assert!(clone(200, 10));
}

#[test]
fn a_time_that_was_far_ahead_is_taken_from_the_state_that_got_it() {
    let (mut bench, year) = (newest(), 365 * 86_400);
    for seconds in [10, year, year + 10, 30, 40] {
        let replace = |intent| vec![Change::Truncate(ORDERS), insertion(intent, ORDERS, &[1])];
        bench.write(|intent| decided(replace(intent), seconds, VoterRoom::UNLIMITED)).unwrap();
    }
    let spans = Vec::from_iter(bench.followed().past_states().iter().map(|it| (it.from, it.until)));
    let back = 30 * SECOND;
    assert_eq!(spans, [(10 * SECOND, back - 2), (back - 2, back - 1), (back - 1, back), (back, 40 * SECOND)]);
}

#[test]
fn a_flood_of_costly_states_ends_and_leaves_room_for_a_cheap_one() {
    let (mut bench, room) = (newest(), VoterRoom { history_bytes: 1 << 20, ..VoterRoom::UNLIMITED });
    (0..100).for_each(|_| drop(bench.load(ORDERS)));
    for id in (100..130).map(TableId) {
        bench.write(|_| cloning(ORDERS, id)).unwrap();
        bench.write(|_| decided(vec![Change::DropTable(id)], id.0.into(), room)).unwrap();
    }
    let kept = bench.followed().past_states().len();
    assert!((5..20).contains(&kept), "{kept}");
    bench.write(|_| decided(vec![Change::DropTable(REGIONS)], 130, room)).unwrap();
    assert_eq!(bench.followed().past_states().len(), kept + 1);
}

#[test]
fn a_stream_of_large_changes_costs_no_dropped_table_its_place() {
    let (mut bench, room) = (newest(), VoterRoom { history_bytes: 1 << 20, ..VoterRoom::UNLIMITED });
    (0..100).for_each(|_| drop(bench.load(ORDERS)));
    bench.write(|_| cloning(ORDERS, TableId(100))).unwrap();
    for number in 0..30 {
        let shard = bench.shard();
        let doubling = |intent| add(&Segment { rows: 60 << number, ..segment(intent, ORDERS, &shard) });
        bench.write(|intent| decided(doubling(intent), 1, room)).unwrap();
    }
    bench.write(|_| decided(vec![Change::DropTable(TableId(100))], 1, room)).unwrap();
    assert!(bench.followed().past_states().iter().any(|state| state.origin == TableId(100)));
}

#[test]
fn a_clone_is_weighed_with_its_statistics() {
    let (mut bench, room) = (newest(), VoterRoom { growth_bytes: 100_000, ..VoterRoom::UNLIMITED });
    bench.write(|_| vec![Change::SetStatistics { table: ORDERS, statistics: vec![0; 100_000].into() }]).unwrap();
    assert_eq!(refusal(bench.write(|_| decided(cloning(ORDERS, TableId(100)), 1, room))), SqlState::DISK_FULL);
}
