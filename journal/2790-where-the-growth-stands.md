# Where the work on growth stands

The aim is half of DuckDB's CPU or less on data that we have never seen, with long statements that outlive failures. This entry says what has been reached since 2668466f, and what comes next.
Most figures are from a crowded machine and from models smaller than the target. **No target of speed has been shown at its full size.**

## Done, and missed

| Subject | Reached | Missing |
|---|---|---|
| Lost rows, wrong answers and leaks | 199 of 200 independent cases held at 56c874e5, and the last needs a build that we lacked. [Long values](bugs/2960-a-long-value-told-of-a-hidden-row.md) tell of no hidden row, and `regclass` constants follow renames | What an earlier release's constant without a schema meant was never stored |
| [Raft's log](2600-a-file-for-the-log.md) | Eight of eight loads into 400 nodes | A load failed while the machine had twelve runnable threads for each core |
| [Loads](2900-what-a-load-pays-for.md) | A thirtieth of the files. About a sixth less CPU again on 100 nodes, but more in one noisy run. [A transaction merges its own files](2901-a-transaction-merges-its-own-segments.md) | Gathering across COPYs, order after a shuffle, and the merges that double the cost of queries for a minute after a load. The limit is about 45,000 files |
| Changing a table | [Rewrites](2642-a-rewrite-beside-its-writers.md) commit beside writers. [A wider number and a constant default](2903-a-wider-number-and-a-constant-default.md) rewrite nothing. [A snapshot keeps only what it sees](2902-a-snapshot-keeps-only-what-it-sees.md) | A plain `UPDATE` still writes whole rows, at dozens of times DuckDB's CPU ([2705](2705-what-an-update-of-a-wide-row-costs.md)) |
| [Text keys](2880-texts-and-uuids-travel-as-numbers.md) and [wide rows](2882-wide-rows-stay-in-place.md) | Night's queries take 0.5 to 0.8 of the CPU of 5e4a89fa, and 78% of its bytes | A third of the bytes. Eight times the speed for ranges on 16 nodes. Large answers over several endpoints |
| [CPU within a node](2840-where-a-nodes-cpu-goes.md) | The column cache: 30% less on TPC-H, 11% on TPC-DS, 6% on small nodes | The single loop, since streams were only 2.5% of the samples. Late gathering, larger batches, profile-guided optimisation. No wait was measured |
| [Being many](2861-what-nodes-and-pairs-spend.md) | About a tenth less CPU on 400 nodes | 0.6 of DuckDB's CPU. 69 GB and slow links were not measured |
| [Long statements](2821-long-statements-under-faults.md) | They keep their work. On 12 nodes, at most 1.6 times the calm time under kills, and 2.0 for one COPY under restarts | One late death cost a write 1.57 times. More than 12 nodes. Long work does not yield to analysts |
| Failures | One rule of progress, and SIGTERM hands work over | About 30 stalls are left, and the aim is ten |
| Live traffic | [Hot shards](2921-a-hot-shard-is-read-on-its-replicas.md) are read on their replicas, [bursts wait](2920-an-overload-waits-on-its-own-node.md), and [batched upserts](2922-like-statements-run-as-one.md) reach 12,800 rows a second | 1,000 joins a second on uneven tenants, 1,500 transactions, cheaper joins, and the cause of the growth over time |
| [Ids](2942-ids-for-views.md) | Views and partitions have ids and kinds. [2,000 partitions](2941-thousands-of-partitions.md) are cheap, but for `pg_dump` | A serial's sequence is still a field of its table. The old model's code stays, for replaying logs and for rolling upgrades |

Clones, history, backups of objects, the recovery of the catalog, the lake and subscriptions are not begun.
The branches `driving-waves`, `io-thread-naps` and `cheap-joins-small-savings` have the rivals that lost.

## The held-out workloads

`benchmarks/held_out` was written without a look at the workloads of `shardline bench`, and none of the speed work above used it.
By chance, its live workload and the tuned one are both help desks, so they are less independent than we meant them to be.

## Runs of CI

| Commit | Machine | Seconds | Result |
|---|---|---|---|
| 7e6c8e25 | crowded | 1,744 | Failed: a race in the product ([2621](bugs/2621-a-stage-was-passed-on-before-its-nodes-were-known.md)), one in a test ([2623](bugs/2623-a-test-saw-heavy-threads-in-their-equal-turn.md)), and a test whose node `cluster add` now restarts |
| 8ca49ced | crowded | 1,209 | Passed, with the check's clusters in two rounds ([2622](bugs/2622-the-check-starved-its-own-clusters.md)) |
| 4f127446 | nearly quiet | 825 | Failed: a plan's snapshot, [the wire's codecs](2725-less-pco-on-the-wire.md), a race in a test ([2780](bugs/2780-a-test-outran-a-kept-plan.md)), and [two tests that met new plans](bugs/2781-two-tests-that-met-new-plans.md) |
| 65b68e66 | nearly quiet | 848 | Passed |
| 5e4a89fa | quiet | 950, 983, 858 | Passed three times |
| 65593369 | crowded | 1,429 | Failed: a slow query of the fuzzer met its timeout ([2961](bugs/2961-few-groups-were-added-row-by-row.md)) |
| cc4286ac | crowded | 881 | Passed |
| f294188b | half crowded | 985 | Passed, although it [lost rows](bugs/2980-a-range-went-to-a-dead-node.md) |
| a812e062 | quiet | 876, 1,002 | Passed twice |
| the same with more documents | quiet | 1,028, 1,115 | Passed, and then failed in [two tests that assumed a layout](bugs/3000-two-tests-that-assumed-a-layout.md) |
| f0327467 | up to 29 runnable threads for each core | 1,996 | Failed: three queries of the fuzzer met their timeout of 60 s. Alone they take 2, 3 and 6 s, and wait for nothing |
| b475fc5b | 6 threads for each core | 1,980 | Failed in the same way. That test [now has cores of its own](bugs/3004-the-fuzzer-gave-way-to-the-other-tests.md) |

Three tests still judge elapsed time, and several count attempts on the real clock. Two tests of memory each failed once on the crowded machine, outside CI, and nobody has found out why:
`changes_of_rights_behind_an_open_snapshot_take_no_memory` grew by 6.3 MiB where 5 are allowed, and `a_crowd_of_plans_with_hundreds_of_operators_stops_at_the_ceiling` reached 121 MiB where 116 are.

## The independent test

It found that [a sort by ranges lost rows](bugs/2980-a-range-went-to-a-dead-node.md) when a node died under a long statement, and that [batches could take all the room of sessions](bugs/2981-batches-took-all-the-room-of-sessions.md). Both were new, and are mended.

## What we would do differently

- Compiling is the bottleneck of eight checkouts on 32 cores, and timing anything beside it shows little. Most gains above are known only as CPU time, from few runs.
- Seven large changes first met in the last quarter of an hour. The one that lost rows needed two of them and a fault, and no test had all three.
- The compiler's incremental caches broke twice after large merges.

## Next

1. Time long statements, the live workloads and one large node on a quiet machine, and follow the worst gap.
2. Stop the merges of tiny segments after a parallel load, and store only the changed columns of an `UPDATE`.
3. Let long work yield between its waves.
4. Save this release under `compatibility/releases` before the next change of a format.
