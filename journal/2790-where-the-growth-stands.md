# Where the work on growth stands

The aim is half of DuckDB's CPU or less on data that we have never seen, with long statements that outlive failures. This entry says what has been reached since 2668466f, and what comes next.
**That aim is missed.** On unseen data we take 1.05 times DuckDB's CPU, where 2668466f takes 1.95, and on 400 nodes 1.0 to 1.1 times.

[3244](3244-where-the-time-goes-with-even-groups.md) has the main job at full size on 48 machines, and says what stands in the way.

## Each target, and the figure reached

| Subject | Target | Reached | |
|---|---|---|---|
| [Loads](2900-what-a-load-pays-for.md) | Twice DuckDB's CPU | 2.6 times at cfbf0406. [Parsing and merges](3201-what-merges-and-copies-of-files-cost.md) have since saved about a tenth | missed |
| | Queries straight after one at 1.2 times their later cost | [1.11](3020-merges-at-the-end-of-a-parallel-load.md) | met |
| | 69 GB on a real disk, a quarter faster than 2668466f in memory | 241 s on 48 machines. The two were not compared | not shown |
| `UPDATE` of one column | A fifth of the CPU | [Six sevenths](3368-the-held-out-warehouse-at-0-9.md), since it writes whole rows | missed |
| [The held-out warehouse](3368-the-held-out-warehouse-at-0-9.md) | Queries at 0.8 of DuckDB's CPU | 1.05 to 1.07 | missed |
| | None over 3 times | 2.1 | met |
| | The night at 1.2 | 0.9 to 1.1 on one day, and 1.8 to 1.9 on another | not shown |
| | 12 MB a query | 29 | missed |
| [Sorts and windows](3224-why-sorts-gain-less-than-eight-times.md) | Eight times as fast on 16 nodes | 2 to 6 times | missed |
| [400 nodes](3243-a-profile-guided-package.md) | 0.6 of DuckDB's CPU, and 0.7 of its wait | 0.99 to 1.09, and 0.86 to 0.94, at 17 GB. A profile gains 10 to 15% | missed |
| | 40,000 queries an hour | 24,000 of the plain mix, whose answers were not checked. It was 12,000 | missed |
| [Long statements](2821-long-statements-under-faults.md) | Twice the calm time under faults | Queries and `CREATE TABLE AS` within 1.5. `INSERT` up to 2.7 on a crowded machine | missed |
| | 200 s on 400 nodes under deaths | 245 s, with the right answer. 2668466f never ended | missed |
| | Analysts wait at most twice as long beside [the night](3261-a-short-statement-that-runs-long.md) | 2.3 times, in one run | missed |
| | At most ten stalls | About 30 | missed |
| [Live traffic](3365-half-an-hour-of-live-traffic.md) | 1,000 joins and 200 commits a second for 30 minutes, through a death | The slowest 1% wait 188 and 57 ms | met |
| | 90% of the capacity in an overload, 1,500 transactions, 5,000 upserts, four round trips | [All](3100-an-overload-keeps-its-throughput.md) [four](3101-what-a-small-commit-waits-for.md), but on the tuned workload. The transactions take a hundred writers | met there |
| Ways back | Increments of 3%, exact past states, and the catalog's recovery | [1.1%](3121-incremental-backups.md), [a model's rows](3120-clones-and-past-states.md), and [about a second lost](3001-the-catalog-outlives-its-voters.md). Backups still hold SQL text, and no locations or groups | met |
| [2,000 partitions](2941-thousands-of-partitions.md) | Ten times PostgreSQL's time | All but `pg_dump`, at 8 to 19 times | missed |
| [The lake](3146-joins-over-iceberg-against-duckdb.md) | DuckDB's CPU | 1.11 times | missed |
| [Subscriptions](3160-a-subscription-is-fenced-by-its-position.md) | 20,000 changes a second within 2 s | In five of eight runs | missed |
| Everyday SQL | 50 of 60 statements | 52 | met |
| The manual | 15 pages, and a README of 9,000 bytes | 16 pages, and under 6,000 bytes | met |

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
| cfbf0406 | quiet | 1,195, 1,392 | Passed twice |
| d9d4178a | crowded | 2,249 | Failed: three tests expected refusals of what now works, an export left out a node that the crowd had made slow, and [a test outlasted its fault](bugs/3369-a-test-outlasted-its-fault.md) |
| 3e83d9a1 | crowded | | Failed: a backup of an infinite date, and a new test that took a `REVOKE` to reach another node at once |

The fuzzer's grammar has gained the new functions, so its fixed seeds make other queries than before, and no more of them.

Three tests still judge elapsed time, and several count attempts on the real clock. Two tests of memory each failed once on the crowded machine, outside CI, and nobody has found out why:
`changes_of_rights_behind_an_open_snapshot_take_no_memory` grew by 6.3 MiB where 5 are allowed, and `a_crowd_of_plans_with_hundreds_of_operators_stops_at_the_ceiling` reached 121 MiB where 116 are.

## The independent tests

The recorded check of 7fc25396 made 40,279 requests under 21 faults on a crowded machine, with no wrong answer or lost row. **It failed on times:** 53 statements took over 30 s, and a drain did not end within 270 s. Both came from [a convoy](3260-a-convoy-of-statements-that-were-not-large.md). [3341](3341-the-last-check.md) has the later checks.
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
- Unoptimised builds of our own crates take a fifth of the time, and serve for all work on SQL. We found that late.
- The run at full size came after all the work on CPU, and showed that the machines wait. It should have come first.

## Next

1. Let work move from a full machine to the replicas on idle ones, and let a death cost only its own node's part of a wave ([3244](3244-where-the-time-goes-with-even-groups.md)).
2. Store only the changed columns of an `UPDATE`.
3. Measure what keeping a past state costs at 100,000 segments. At 3,072 it is under 0.2 s.
4. Save this release under `compatibility/releases` before the next change of a format.
