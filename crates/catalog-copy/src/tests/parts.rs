use catalog_state::state::{
    parts::commands,
    rows::{ReadRows, Space},
};

use super::*;

impl Bench {
    fn large_commit(&self, intent: IntentId, segments: u64) -> Vec<Command> {
        let one = segment(intent, ORDERS, &self.shard());
        let segments = (0..segments).map(|number| Segment { id: SegmentId { number, ..one.id }, ..one.clone() });
        commands(intent, vec![Change::AddSegments(segments.collect())], Limits::SMALL)
    }

    fn kept_parts(&self) -> usize {
        self.rows().scan::<()>(Space::Part.key([]), &Space::Part.key([])).unwrap().count()
    }

    fn orders(&self) -> usize {
        self.segments(self.state.records.version, ManifestId::Shard(self.shard().id), ORDERS).unwrap().len()
    }
}

#[test]
fn a_large_commit_takes_small_entries_and_counts_only_at_its_last() {
    let mut bench = Bench::new(3);
    let intent = bench.begin();
    let (earlier, commands) = (bench.large_commit(intent, 400), bench.large_commit(intent, 500));
    assert!(commands.len() > 10 && commands.iter().all(|command| model::encode(command).len() < 1100));

    // Late duplicates of an earlier try's parts come between those of this one.
    let (last, parts) = commands.split_last().unwrap();
    for (part, late) in parts.iter().zip(earlier[..earlier.len() - 1].iter().cycle()) {
        [part, late, part].into_iter().for_each(|command| assert!(bench.apply(command.clone()).is_ok()));
        assert_eq!(bench.orders(), 0);
    }
    let version = bench.apply(last.clone()).unwrap();
    assert_eq!((bench.orders(), bench.kept_parts()), (500, 0));

    let outcomes: Vec<_> = earlier.into_iter().chain(commands).map(|late| bench.apply(late).unwrap()).collect();
    assert!(outcomes.iter().all(|&outcome| outcome == version));
    assert_eq!((bench.orders(), bench.kept_parts()), (500, 0));
}

#[test]
fn a_refusal_in_the_last_part_leaves_nothing_of_the_first() {
    let mut bench = Bench::new(3);
    let intent = bench.begin();
    let one = segment(intent, ORDERS, &bench.shard());
    let numbered = |number| Segment { id: SegmentId { number, ..one.id }, ..one.clone() };
    let mut segments: Vec<_> = (0..100).map(numbered).collect();
    segments[99].holders.clear();
    assert_eq!(refusal(bench.commit(intent, vec![Change::AddSegments(segments)])), SqlState::STALE_HOLDERS);
    bench.write(|_| vec![Change::Truncate(REGIONS)]).unwrap();
    assert_eq!(bench.orders(), 0);
}

#[test]
fn an_abort_drops_the_parts_of_its_own_write_only() {
    let mut bench = Bench::new(3);
    let intents = [bench.begin(), bench.begin()];
    let [aborted, other] = intents.map(|intent| {
        let mut parts = bench.large_commit(intent, 100);
        let last = parts.pop().unwrap();
        parts.into_iter().for_each(|part| assert!(bench.apply(part).is_ok()));
        last
    });
    bench.apply(Command::Abort(vec![intents[0]])).unwrap();
    assert_eq!(refusal(bench.apply(aborted)), SqlState::SERIALIZATION_FAILURE);
    bench.apply(other).unwrap();
    assert_eq!((bench.orders(), bench.kept_parts()), (100, 0));
}
