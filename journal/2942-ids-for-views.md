# Ids for views and partitions

## The problem

A view was known by its name. So a rename rewrote every view that read it, and an open transaction recognised a renamed view by its text in order to heed a `REVOKE`.
A partition, which is stored as a view, became another object at each `ATTACH` and `DETACH`. Every `DROP` read all views up to five times, twice of them in the catalog's state machine, where all commits wait.
The bugs of those patches came in chains, each found in the fix for the last.

## The model

- A view or a partition has an id, from the counter that numbers tables. It stays through renames and `CREATE OR REPLACE`, and gives the OID.
- A table keeps its origin as its id when it is attached, and gets it back when it is detached. So its readers go on, and a partition that a view reads can now be detached.
- A view's source is an id, whatever kind of relation has it. `model::RelationKind` says which that is.
- The catalog has two indexes: the name for each id, and the views for each `Reference`. A drop, a rename and a change of a column read only the views that refer to the relation or have a `regclass` constant.
- A partition stores no query. It follows from the bound and the parent, so a new partition no longer rewrites the default one.

The command that raises the cluster to version 7 converts the stored views and builds the indexes.

## Options

| Question | Option | |
|---|---|---|
| Who numbers a view | The state machine, at the commit | It saves a round trip, but a second view of the same transaction could not refer to the first |
| | **The writer, as for a table** | One more Raft entry for each new view |
| What a source holds | An enum of table, view and name | The compiler would find every use, but `ATTACH` and `DETACH` would change the kind in every reader |
| | **An id of any kind** | It fits the stored `Option`, so the struct stays frozen |
| Where a view is stored | Under its id | Followers of the older build, stages and the check of names all go by the name's key |
| | **Under its name, with an index** | The index is derived in the one function that publishes a version |
| A transaction from before the conversion | Convert its views at the commit | A second path, for a race of one moment in a cluster's life |
| | **Fail it with 40001** | |

## What we meant to delete, and could not

The plan was one model in the code. But the state machine must replay the logs of released builds byte for byte, so `FollowRename`, `TextDigest` and `written_names` stay there.
And until the last node has been upgraded, views have no ids and are still renamed. We considered refusing that with 55000, which would have freed the binder and the coordinator.
It would also fail every run of dbt during an upgrade, for no gain to the user. So these remain, and apply only to a view without an id:

| What | It can go when |
|---|---|
| `renamed_views.rs`, `last_seen::renamed`, the readers of `Statement::RenameView`, and the text of a partition | no upgrade rolls from version 6 |
| `FollowRename`, `written_names`, `Reference::Name` and `check_for_partitions` | no log of version 6 is replayed, and the loader's check of a backup numbers its views |

So this change adds more lines than it removes. `DropDependent` and `last_seen::successor` still go by name, although they could use the id.

## Not done

A serial column's sequence is still a field of its table, and a partition is still stored as a view, with its bound also in the parent. `regclass` constants are [rewritten](bugs/2940-a-defaults-constant-followed-no-rename.md), since keys have no ids.

## A race that the id opened

Before, an `ATTACH` and a concurrent new view of the table conflicted by accident: the view lost its source. With the id kept, both would commit, and the view would find its columns at the positions
that they had before the dropped ones were closed up. Reading the change showed this. Each side now has a premise (`an_attach_conflicts_with_a_new_reader_of_the_table`).

`DETACH` stays refused under row security if a view reads the partition. The table's owner is exempt from policies that held for the partition, so the view could show more.

## The test

[namesakes.rs](../tests/namesakes.rs) runs random definitions, renames, swaps and writes in two schemas with equal names, and compares every relation and row with PostgreSQL's after each step.
It found no wrong row. It found three known differences, which it now avoids: `ALTER TABLE` of a sequence, moving a sequence that a column owns, and attaching a table with a `NOT NULL` that its parent lacks.
