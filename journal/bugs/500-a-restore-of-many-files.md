# A restore of many files

**How it showed.** A backup of 200 small tables passed `restore --check`, and could not be restored into 24 nodes of 128 MiB (53200).

**Cause.** A restore was one ordinary transaction. That keeps a description of every file that it has written, one for each table and shard, in its
node's memory, and is refused beyond a quarter of the budget.

**Fix.** A restore is a *staged* transaction (`BEGIN STAGED`, `catalog-state/src/state/stages.rs`). Between statements it commits what it holds as a piece. A piece
marks the names that it creates with the stage, an intent that stays open, and snapshots pass over marked names. The stage's own commit removes all marks in
one version. If the intent ends in any other way, the same command of the state machine drops what it has marked. So nothing depends on a client that
tidies up, and a late piece or commit is refused because its stage is closed.

| Only reasoned about | Why not |
|---|---|
| Keep the descriptions on the node's disk | Definitions would need the same, in the coordinator and in the voters' draft of a commit. |
| Hidden names, and renaming at the end | The last commit would hold every definition. |
| Commit table by table | It is not all or nothing. |

**Tests.** `restores::more_files_than_a_node_could_describe_are_restored`, `restores::nobody_sees_a_staged_transaction_..`, and `state/tests/stages.rs` in the catalog.
Two ignored tests restore 10,000 tables into three nodes, and 100 into 400; neither has been run. By hand, 10,000 tables of 100 rows went into three nodes of
128 MiB in 572 s on a busy machine, and no node passed 38 MiB.

**Cost.** The `catalog` and `wire` formats have two more changes and two more kinds of object. Finding a table or view by name takes one more read of the node's
catalog. A restore needs the catalog's leader for each piece, and not only at its end. Its names are taken while it runs, and for up to a lease after its node dies.
Dropping a failed restore is one command, during which nothing else commits: with 10,000 tables, of which 1,490 had rows, a `CREATE TABLE` waited 3 s on a busy machine.

**What stays.** An ordinary transaction is still refused with 53200, before it commits, once its files would take a quarter of the budget. So is one COPY,
also in a restore, which begins a new one every 4 GiB. This is a known issue, and `memory::a_transaction_of_thousands_of_segments_..` marks it as expected to fail.
