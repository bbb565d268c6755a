//! Schemas that last as long as an intent.

use super::*;

#[test]
fn a_temporary_schema_is_hidden_and_leaves_nothing_behind() {
    let mut bench = Bench::new(3);
    let (usage, owner, shard) = (bench.state.usage(), bench.begin(), bench.shard());
    let create = |id| {
        Change::CreateTable(model::Table { schema: owner.temporary_schema(), ..table(id, &format!("t{id}")) }.into())
    };
    bench.write(|_| vec![Change::TemporarySchema(owner)]).unwrap();
    for id in (100..200).map(TableId) {
        bench.write(|intent| [&[create(id)][..], &add(&segment(intent, id, &shard))].concat()).unwrap();
    }
    assert_eq!((bench.followed().tables().count(), bench.followed().schemas().count()), (2, 1));
    assert_eq!(bench.state.listings(), 100);

    bench.apply(Command::Abort(vec![owner])).unwrap();
    // Either may have been on its way.
    for late in [create(TableId(200)), Change::TemporarySchema(owner)] {
        assert!(bench.write(|_| vec![late]).is_err());
    }
    bench.apply(Command::Collect(bench.state.records.version)).unwrap();
    assert_eq!((bench.followed().tables().count(), bench.state.usage(), bench.state.listings()), (2, usage, 0));
}
