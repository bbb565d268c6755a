# Where the work on growth stands

The aim is half of DuckDB's CPU or less on data that we have never seen, with long statements that outlive failures. This entry says what has been reached since 2668466f, and what comes next.
Nearly all figures are from a crowded machine and from models smaller than the target. **No target of speed has been shown at its full size.**

## Done, and missed

| Subject | Reached | Missing |
|---|---|---|
| Lost rows, wrong answers and leaks | All 15 cases of an independent test hold. Prepared statements, sequences, arrays' bounds, `name` and views' `regclass` constants are as in PostgreSQL | A value that grows past the limit [tells of a hidden row](bugs/2761-padding-raised-an-error-for-a-hidden-row.md). `regclass` in defaults, checks and policies still goes by name |
| [Raft's log](2600-a-file-for-the-log.md) | 1.4 requests to the disk for a commit, from 12.9. A loss of power at every sync is tested | Eight loads into 400 nodes in a row. The known issue stays until they are recorded in 2600 |
| [Loads](2664-packs.md) | 3,500 to 8,900 files instead of 95,000, and 13 to 25% less CPU, on 100 nodes | Still about three times DuckDB's CPU, by scaling. The limit of 22,000 segments. Gathering was not built. Segments are not sorted, and no order is recorded |
| [Narrow tables](2641-small-tables-are-narrow.md) | 3 files instead of 192. A node joins 5,000 small tables in 12.4 s | No join's CPU or bytes were measured with them. A table never becomes narrow again |
| [Rewrites beside writers](2642-a-rewrite-beside-its-writers.md) | Eight kinds commit beside three busy writers | Large ones under faults. A wider type and a constant default still rewrite |
| [UPDATE](2705-what-an-update-of-a-wide-row-costs.md) | `UPDATE .. FROM` and `MERGE` take a third to a half less | A plain `UPDATE` is unchanged. Only storing the changed columns can reach a fifth |
| [Filters](2683-conditions-that-can-fail-run-at-the-scan.md), and [the shapes of tools](2685-the-shapes-that-tools-write.md) | A filter that can fail moves what any other does. Pairs and many distinct counts are cheap | A running `bit_or`. Text keys. A second Night workload, by somebody who does not tune. Large answers over several endpoints |
| [Ranges](2743-sorts-and-windows-by-ranges.md) | 2.2 to 5.8 times as fast on 16 nodes as on one | The aim is eight. A key with 8% of the rows costs 60% more CPU. The validator's new rules have no test that they refuse anything |
| [Wide joins](2724-the-price-of-nodes-and-pairs.md) | About a fifth less CPU on 100 nodes, and none in the worst pair of runs | 400 nodes. The single loop, cheaper stages and pairs, and profile-guided optimisation are not begun |
| [The binder](2704-one-binder-for-each-kind-of-statement.md) | Split | |

Long statements under failures, uneven live traffic, ids for relations, clones, the lake and subscriptions are not begun.

## Runs of CI

| Commit | Machine | Seconds | Result |
|---|---|---|---|
| 7e6c8e25 | crowded | 1,744 | Failed: a race in the product ([2621](bugs/2621-a-stage-was-passed-on-before-its-nodes-were-known.md)), one in a test ([2623](bugs/2623-a-test-saw-heavy-threads-in-their-equal-turn.md)), and a test whose node `cluster add` now restarts |
| 8ca49ced | crowded | 1,209 | Passed, with the check's clusters in two rounds ([2622](bugs/2622-the-check-starved-its-own-clusters.md)) |
| 4f127446 | nearly quiet | 825 | Failed: a plan's snapshot, [the wire's codecs](2725-less-pco-on-the-wire.md), a race in a test ([2780](bugs/2780-a-test-outran-a-kept-plan.md)), and [two tests that met new plans](bugs/2781-two-tests-that-met-new-plans.md) |
| 65b68e66 | nearly quiet | 848 | Passed |

Three tests still judge elapsed time, and several count attempts on the real clock. A review named three new ones that could fail on a stalled machine: `rewrites_beside_writers` allows five tries,
`an_emptied_first_node_founds_no_cluster_beside_its_peers` needs a peer's answer within 1.5 s, and `parallel_loads` needs its COPYs to overlap.

## The independent test

It found [one lost row](bugs/2760-a-rewrite-hid-later-rows-from-a-truncate.md), in the new rewrites, and the leak above. About 4,000 random statements agreed with PostgreSQL, also through kills and on a half-upgraded cluster.
The recorded check broke no promise of safety in 75,415 requests under 44 faults, on 8ca49ced and 4f127446. It did not judge times.
Twice a drain was not done after 270 s. A long snapshot had ended about 35 s earlier each time, and 2668466f needs 39 s after one, but nobody saw those two drains end.

It did not try Flight, dumps, the options of a first node, the loader's rule for headers, hidden plans or the limit on system views. Backups were tried only before narrow tables and packs existed.

## What we would do differently

- Compiling was the bottleneck: eight checkouts on 32 cores waited up to 20 minutes for a build. A lower level of optimisation saved only half, and hard links between incremental caches corrupt them.
- Three large changes first met in one late merge. That run failed five tests, and none of them showed a wrong answer.

## Next

1. Close the leak of 54000 as a kind.
2. Measure 400 nodes and the Night workload against 2668466f, in turn on a quiet machine, before tuning anything more.
3. Before the next release is saved, give its sample a pack and a narrow table. A pack's header is in no description of a format.
