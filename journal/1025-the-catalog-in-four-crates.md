# The catalog in four crates

## The problem

`catalog` had 12,000 lines beside its tests, and most new features pass through it. Following each file's imports gave five circles, the largest of 19 files: most of the voter, the node, its admission and the handle.
Its cause was one struct. `CatalogNode` held the voter, and nearly every function of the voter took a `CatalogNode`. Even the state machine reached upward, for a `Snapshot` and for one error.

## Where to cut

| Option | For | Against |
|---|---|---|
| The voter stays in `catalog`, above a crate each for the state and the copy | The tests of whole clusters keep the voter's `cfg(test)` | Nothing keeps the largest circle from coming back |
| The voter on top, behind a trait that the handle calls | Crates that only use the catalog would not wait for openraft | A trait with one implementation, and every opener of a catalog changes |
| The state, the copy and the voter, with `catalog` on top | The compiler keeps the order, and no other crate changes | Tests need the small limits of crates below their own |

We built the third alone. The voter had taken the whole node, but used hardly anything of it that depends on the voter. So `CatalogNode` lost its `Membership` and moved down, and a `Host` on top holds both. That needed no trait.
The smaller circles went by moving one type or function each. The same count now finds none. It does not see a method that one file adds to another's type, as the files of `state` do for `State`.

## Limits in tests

Eleven constants were smaller under `cfg!(test)`, which is false in a crate that is only a dependency. The tests would have gone on passing while no longer reaching a second page, piece or part.

A Cargo feature was the obvious cure, and would have been wrong. Cargo unites features across a workspace, so `cargo test` would have run the tests on real processes against a binary that allows 400 tables.
So the limits are one struct that is passed in, with the same two sets of values. Two hooks for tests are now in every build, and idle there: a delay for the voter's syncs, and a hold on transfers of the state.
The client's `DETOUR` and the queue's `MAX_WAITING` are tested in their own files, and stay as they were. Whole clusters in tests now have their real values.

Most of the state machine's tests look through a mirror, and so are in `catalog-copy`.

## How we know that nothing changed

The descriptions of all five formats stayed the same, byte for byte. The log of b0da9c4 replays to the same state. All 128 tests of the four crates pass. Three reach their ends by other means:
one begins 65,535 writes where it used to add to a private counter, one builds its own state, and one gets its slow syncs by a parameter and no longer by a file.

Afterwards `Lineage` moved from `transport` to `model`, so that the state machine does not depend on the network. That changed only the name of its crate in the descriptions.
