//! Transactions that are committed in hidden pieces.

use super::*;

/// Commits a new table with a segment as a piece of the stage.
fn piece(bench: &mut Bench, stage: IntentId, id: u32) -> Outcome {
    let (id, shard) = (TableId(id), bench.shard());
    let create = [Change::Stage(stage), Change::CreateTable(table(id, &format!("t{id}")).into())];
    bench.write(|intent| [&create[..], &add(&segment(intent, id, &shard))].concat())
}

fn seen(bench: &Bench) -> usize {
    bench.followed().tables().count()
}

#[test]
fn pieces_appear_in_one_version_or_never() {
    let mut bench = Bench::new(3);
    let (usage, [kept, lost]) = (bench.state.usage(), [bench.begin(), bench.begin()]);
    assert!((100..200).all(|id| piece(&mut bench, lost, id).is_ok()));
    assert_eq!(seen(&bench), 2);
    assert_eq!(piece(&mut bench, kept, 100).unwrap_err().state, SqlState::DUPLICATE_TABLE);

    bench.apply(Command::Abort(vec![lost])).unwrap();
    assert_eq!(piece(&mut bench, lost, 200).unwrap_err().state, SqlState::SERIALIZATION_FAILURE);
    assert!(bench.commit(lost, vec![Change::PublishStage]).is_err());
    bench.apply(Command::Collect(bench.state.records.version)).unwrap();
    assert_eq!((seen(&bench), bench.state.usage(), bench.state.listings()), (2, usage, 0));

    assert!((300..303).all(|id| piece(&mut bench, kept, id).is_ok()));
    assert_eq!(seen(&bench), 2);
    let version = bench.commit(kept, vec![Change::PublishStage]).unwrap();
    // Either may be a late duplicate.
    bench.apply(Command::Abort(vec![kept])).unwrap();
    assert_eq!(bench.commit(kept, vec![Change::PublishStage]), Ok(version));
    assert_eq!(seen(&bench), 5);
}

#[test]
fn a_piece_changes_nothing_that_others_see() {
    let mut bench = Bench::new(3);
    let (stage, renamed) = (bench.begin(), Arc::new(table(ORDERS, "renamed")));
    for change in [Change::DropTable(ORDERS), Change::Truncate(ORDERS), Change::AlterTable(renamed)] {
        let refused = bench.write(|_| vec![Change::Stage(stage), change]);
        assert_eq!(refused.unwrap_err().state, SqlState::FEATURE_NOT_SUPPORTED);
    }
}

#[test]
fn a_counter_lasts_as_long_as_its_sequence() {
    let mut bench = Bench::new(3);
    let (stage, origin, counter) = (bench.begin(), TableId(100), model::CounterId(101));
    let mut numbered = table(origin, "numbered");
    let sequence = model::Sequence { counter: Some(counter), ..model::Sequence::new(model::Generated::Serial) };
    numbered.properties.sequences.insert(0, sequence);
    let create = [Change::CreateTable(numbered.clone().into()), Change::CreateCounter { origin, counter, drawn: 5 }];
    let draw = |bench: &mut Bench| bench.apply(Command::Draw { counter, count: 2 }).ok();

    bench.write(|_| [&[Change::Stage(stage)], &create[..]].concat()).unwrap();
    assert_eq!(draw(&mut bench), Some(5));
    bench.apply(Command::Abort(vec![stage])).unwrap();
    assert_eq!(draw(&mut bench), None);

    bench.write(|_| create.to_vec()).unwrap();
    assert_eq!(draw(&mut bench), Some(5));
    let (new, read) = (Arc::new(Table { id: TableId(102), ..numbered }), bench.state.records.version);
    bench.write(|_| vec![Change::ReplaceTable { old: origin, new, read }]).unwrap();
    assert_eq!(draw(&mut bench), Some(7));
    bench.write(|_| vec![Change::DropTable(TableId(102))]).unwrap();
    assert_eq!(draw(&mut bench), None);
}
