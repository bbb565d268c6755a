//! A commit's deletion vectors against those that others have committed since its snapshot.

use catalog_state::samples::vector;
use rand::{prelude::*, rngs::StdRng};

use super::*;

#[test]
fn the_first_change_that_is_refused_decides_the_outcome() {
    let mut seen = Vec::new();
    for seed in 0..400 {
        let (mut bench, mut dice) = (Bench::new(1), StdRng::seed_from_u64(seed));
        let (shard, mut number) = (bench.shard(), 0);
        let mut vectors = |dice: &mut StdRng, intent| {
            let draw = |_| {
                let (row, hash) = (dice.random_range(0..20), shard.start + dice.random_range(0..6));
                number += 1;
                let vector = vector(&shard, intent, number, (row, row + dice.random_range(0..4)));
                Segment { hashes: (hash, hash + 1), table: *[ORDERS, REGIONS].choose(dice).unwrap(), ..vector }
            };
            Vec::from_iter((0..4).map(draw))
        };
        let mut theirs = Vec::new();
        for _ in 0..3 {
            let (intent, checked) = (bench.begin(), bench.state.records.version);
            let vectors = vectors(&mut dice, intent);
            theirs.push((checked, vectors.clone()));
            bench.commit(intent, vec![Change::DeleteRows { vectors, checked }]).unwrap();
        }

        let (intent, mut changes, mut expected, mut emptied) = (bench.begin(), Vec::new(), None, None);
        for _ in 0..5 {
            match dice.random_range(0..12) {
                0 => {
                    changes.push(Change::DropTable(TableId(99)));
                    expected.get_or_insert(catalog_state::change::table_dropped().state);
                }
                1 => changes.push(Change::Truncate(*emptied.insert(ORDERS))),
                choice => {
                    let (vectors, since) = (vectors(&mut dice, intent), &theirs[usize::from(choice == 2)..]);
                    let ours = vectors.iter().filter(|ours| Some(ours.table) != emptied);
                    let pairs = itertools::iproduct!(ours, since.iter().flat_map(|(_, vectors)| vectors));
                    let are_sure = pairs
                        .filter(|(ours, theirs)| ours.overlaps(theirs))
                        .map(|(ours, theirs)| ours.ids.first == theirs.ids.first || ours.ids.last == theirs.ids.last);
                    let state =
                        |sure| if sure { SqlState::SERIALIZATION_FAILURE } else { SqlState::UNCHECKED_DELETIONS };
                    expected = expected.or(are_sure.max().map(state));
                    changes.push(Change::DeleteRows { vectors, checked: since[0].0 });
                }
            }
        }
        assert_eq!(bench.commit(intent, changes).err().map(|error| error.state), expected, "seed {seed}");
        seen.push(expected);
    }
    for outcome in [None, Some(SqlState::SERIALIZATION_FAILURE), Some(SqlState::UNCHECKED_DELETIONS)] {
        assert!(seen.contains(&outcome), "{outcome:?}");
    }
}
