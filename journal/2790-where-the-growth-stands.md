# Where the work on growth stands

The aim is half of DuckDB's CPU or less on data that we have never seen, with long statements that outlive failures. This entry says what has been reached since 2668466f, and what comes next.
Most figures are from a crowded machine and from models smaller than the target. **No target of speed has been shown at its full size.**

[3040](3040-where-the-time-goes.md) has the main job at full size on 50 machines: the machines mostly wait, and we are 4.5 to 24 times above their limit.

## Done, and missed

| Subject | Reached | Missing |
|---|---|---|
| Lost rows, wrong answers and leaks | [Long values](bugs/2960-a-long-value-told-of-a-hidden-row.md) tell of no hidden row, and `regclass` constants follow renames | What an earlier release's constant without a schema meant was never stored. An open transaction reads dropped tables after `REASSIGN OWNED` |
| [Raft's log](2600-a-file-for-the-log.md) | Eight of eight loads into 400 nodes | A load failed while the machine had twelve runnable threads for each core |
| [Loads](2900-what-a-load-pays-for.md) | A thirtieth of the files. [Queries straight after one](3020-merges-at-the-end-of-a-parallel-load.md) cost 1.11 times what they do later | With compaction, 2.6 times DuckDB's CPU, where the aim is 2. Admission leaves 58% of 50 machines idle. One COPY is parsed on one thread. The limit is about 45,000 files |
| Changing a table | [Rewrites](2642-a-rewrite-beside-its-writers.md) commit beside writers. [A wider number and a constant default](2903-a-wider-number-and-a-constant-default.md) rewrite nothing | A plain `UPDATE` still writes whole rows, at dozens of times DuckDB's CPU ([2705](2705-what-an-update-of-a-wide-row-costs.md)) |
| [Text keys](2880-texts-and-uuids-travel-as-numbers.md) and [tools' queries](3060-plans-for-what-tools-write.md) | 1.13 to 1.21 times DuckDB's CPU on [the held-out warehouse](3007-the-held-out-warehouse.md), where 2668466f takes 1.8 to 2.1 | 0.8, a third of the bytes, and the night, which takes 1.9 times. Eight times the speed for ranges on 16 nodes. Large answers over several endpoints |
| [Being many](2861-what-nodes-and-pairs-spend.md), and [CPU within a node](2840-where-a-nodes-cpu-goes.md) | 1.0 to 1.1 times DuckDB's CPU on 400 nodes. [Ten further ideas](3021-what-small-nodes-gain-from-warmth.md) gave 2% | 0.6. The mix breaks at 18,000 an hour with half of the cores idle. Profile-guided optimisation |
| [Long statements](2821-long-statements-under-faults.md) | They keep their work, and end right on 400 nodes under a death every 80 s | That took 246 s, where the aim is 200. [The changes since](3082-kept-work-on-400-nodes.md) were not timed there |
| [The night](3080-long-work-yields.md) | Beside two rebuilds, queries wait at most 1.5 times as long, and [spill space is taken back](3081-spill-space-is-taken-back.md) | Beside all seven statements, 2.2 and 7.4 times. About 30 stalls are left, and the aim is ten |
| Live traffic | [An overload keeps its throughput](3100-an-overload-keeps-its-throughput.md). An INSERT takes [four round trips](3101-what-a-small-commit-waits-for.md). A hundred writers reach 2,175 transactions a second | Sixteen reach 1,040. A join costs 8% less, and not a third. [The held-out workload](3007-the-held-out-warehouse.md#the-help-desk) reaches about 2,600 joins a second. Half an hour was not run, nor a death under that load |
| [Ids](2942-ids-for-views.md) | Views and partitions have ids and kinds | A serial's sequence is still a field of its table. The old model's code stays. `pg_dump` of 2,000 partitions takes 8 to 19 times PostgreSQL's time |
| Ways back | [Clones and past states](3120-clones-and-past-states.md), [increments](3121-incremental-backups.md) of 1.1% for 1% of the rows, and [the recovery of the catalog](3001-the-catalog-outlives-its-voters.md) | Backups still hold SQL text, and no locations or groups. Keeping a state of 100,000 segments holds up commits for a time that nobody has measured |
| [The lake](3141-a-table-is-a-set-of-files.md) | Iceberg and Delta are read, and Iceberg is appended to | 1.11 times DuckDB's CPU, where the aim is 1. Manifests are not pruned by partition. No table of Spark, Flink or Trino was read |
| [Subscriptions](3160-a-subscription-is-fenced-by-its-position.md) | Exactly once under faults of both sides. 20,000 changes a second within 2 s in five of eight runs | Many busy tables are written in turn |

Everyday SQL, the console and a shorter manual are not begun.
The branches `driving-waves`, `io-thread-naps` and `cheap-joins-small-savings` had rivals that lost, and were not kept. Later ones are patches in [rivals](rivals).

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
| 7fc25396 | crowded | 1,446 | Failed: a decoder's text had changed, a new test took the wrong node for a standby, and [a transaction ran out of memory](bugs/3006-a-transaction-merged-its-files-too-late.md) |
| 8f6b6e53 | quiet | | Failed: the fuzzer's timeout again, on [too few cores](bugs/3004-the-fuzzer-gave-way-to-the-other-tests.md) |
| f6801261 | quiet | | Failed: [truncations grew the nodes](bugs/3009-truncations-grew-the-nodes.md) |

Three tests still judge elapsed time, and several count attempts on the real clock. Two tests of memory each failed once on the crowded machine, outside CI, and nobody has found out why:
`changes_of_rights_behind_an_open_snapshot_take_no_memory` grew by 6.3 MiB where 5 are allowed, and `a_crowd_of_plans_with_hundreds_of_operators_stops_at_the_ceiling` reached 121 MiB where 116 are.

## The independent tests

The recorded check of 7fc25396 made 40,279 requests under 21 faults on a crowded machine, with no wrong answer or lost row. **It failed on times:** 53 statements took over 30 s, and a drain did not end within 270 s. Neither is explained.
These were new, and are mended:

| | |
|---|---|
| Lost rows | [A sort by ranges](bugs/2980-a-range-went-to-a-dead-node.md) under a death. [A voter that stood in](bugs/3002-a-voter-stood-in-for-the-only-other-replica.md), before a recovery. [A subscription's key](bugs/3008-a-subscription-rounded-its-keys.md) |
| Rights | [A dropped table](bugs/3122-a-dropped-table-stayed-its-owners.md) stayed its owner's. [A read-only session](bugs/3145-a-read-only-session-appended.md) appended to the lake |
| Memory | [Batches](bugs/2981-batches-took-all-the-room-of-sessions.md) took all the room of sessions. [A line of JSON](bugs/3144-a-line-of-json-took-the-node.md) took 519 MiB |
| Other | [An old voter](bugs/3003-an-old-voter-could-not-follow-a-recovery.md) could not follow a recovery |

## What we would do differently

- Compiling is the bottleneck of eight checkouts on 32 cores. A build took up to 24 minutes, so changes were built together, and few have a figure of their own.
- A run of CI beside those builds takes twice as long, takes half of their cores, and fails for that alone.
- The run at full size came after all the work on CPU, and showed that the machines wait. It should have come first.

## Next

1. Let admission grow with the cluster, spread replica groups evenly over machines, and balance them between coordinators ([3040](3040-where-the-time-goes.md)). Then run the long statement there again.
2. Measure what keeping a past state costs at 100,000 segments.
3. Price a wide `MERGE` as heavy, and store only the changed columns of an `UPDATE`.
4. Save this release under `compatibility/releases` before the next change of a format.
