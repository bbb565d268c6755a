# What an UNDROP knows, and which rows a clone gets

**The problem.** Independent tests of release 0.9 found a dozen ways in which `UNDROP` or `CLONE` succeeded with the wrong table or the wrong rows ([3451](bugs/3451-undrop-fell-back-to-an-older-table.md) to [3460](bugs/3460-an-open-undrop-reported-lost-data.md)). They had two roots.
A past state knew only the rows and the definition from before its commit. And a clone took its rows at the commit unless a short list of reasons said otherwise.

## Never an older table

| Option | Why not, or why |
|---|---|
| Erase all earlier namesakes at each drop | It ends `AS OF` for yesterday's table, which is what a nightly `CREATE OR REPLACE` needs history for. |
| A tombstone for each name | Names are unbounded, so tombstones need an expiry of their own. A cluster with `--history 0` would collect them for nothing. |
| Each state points to the drop that followed it | Every drop must then search the states, or keep an index by name. |
| **Mark the earlier states when a later drop is not kept, or is given up** | Chosen. A mark lives and dies with its state, so there are at most 4,096. An ordinary `DROP` searches nothing. |

The marks, the partitions and the named sequences are one object beside the state, `PastNotes`. The commit's own version writes it, after the states have been kept, so the rules of what is kept need not know of it.
A partition is kept as its name and its properties, without its columns. So the notes are in proportion to the parent's definition, which has every bound anyway.

The tables of one name are a stack: once the last has come back and has been renamed, the one before it is the last that is still dropped.
A purge marks only its own owner's tables. Otherwise anybody who may create a table could keep another's from coming back.

A wrong first try: of two drops under one name in one transaction, only the earlier was marked. Writing the model for the random test showed that a third, older table could then stand in for it.

## Which rows a clone gets

| Option | Why not, or why |
|---|---|
| Add keys, bookmarks and rights to the list of reasons | The list was wrong three times in one release. |
| Share the listings of the snapshot's version | The best for users, since no commit would fail. But those listings may name holders that have left and shards that were split, and nothing repairs a removed listing. Not tried. |
| Always demand an unchanged source | No busy table could ever be cloned. |
| **Demand it unless the transaction stands alone** | Chosen. `TRUNCATE` and `DROP` have the same rule: a transaction that has seen no row and told its client nothing may as well have run at its commit. |

Two things still tie such a transaction to its snapshot. A bookmark names it. And its rights were judged there, while a client can hold back its Sync for hours, so `Premise::ReadableLater` fails the commit if rows and rights have both changed.

**The cost.** `BEGIN; CREATE TABLE c CLONE t; COMMIT` now fails with 40001 while others write to `t`. The changelog has the way around.

## The random test

`undrop::random` runs 800 random transactions, two in five of them alone and the others open while up to three more commit, against a model. We took out one rule at a time, and it failed each time:
the marks, the name at the drop, the transaction's own drops, `StillDropped`, the clone's unchanged source, and the partitions. It has no faults, roles or bookmarks. The tests beside it cover the last two.

## What it costs

Medians of 15 statements on three nodes, in a barely optimised build on a busy machine, so only the differences tell anything:

| | with 15 past states | with 4,030 |
|---|---|---|
| `DROP` of a table that is kept | 14 ms | 47 ms |
| `DROP` of a partition, which reads all states | 23 ms | 80 ms |

The first row does not search the states. It grows with them in release 0.9 too, from 4 ms to 18 in an optimised build.
In the slow build, an `UNDROP` of 1,000 partitions took 5.6 s, beside other tests. Each partition's new id is a round of Raft.

## What stays as it was

The clone of a partitioned table is a plain table, as the manual says. Its partitions would need made-up names, and programs may count on its taking any row.
