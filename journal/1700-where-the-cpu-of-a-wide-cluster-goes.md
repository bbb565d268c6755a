# Where the CPU of a wide cluster goes

**Problem.** With reuse off, 400 nodes of 128 MiB at 17 GB took 2.2 times DuckDB's CPU and 1.3 times its wait. The aims at 69 GB are 0.6 and 0.8. **This work did not move those ratios.**
It found a few faults, and showed that the fixed cost of a stage is no longer the limit.

## Two ways to measure

*Twins* are two clusters of 100 nodes on hard links of the same 17 GB, so each node has the rows of 69 GB on 400. The limit of replica groups was raised to match. Each query ran on both in turn, on three cores
of a busy Xeon. A query's CPU then repeats within about 10%. Their plans are those of 17 GB, so this is no measurement of 69 GB.

*Quiet* is 400 nodes with 17 GB on 32 idle EPYC cores: medians of three alternating runs, with their ranges. All answers were right.

| quiet | 2134351a | ad9a061c, with the changes below and none to the operators' other loops |
|---|---|---|
| each query alone, geometric mean: core-seconds | 1.47 (1.41 to 1.48) | 1.44 (1.38 to 1.50) |
| against DuckDB's | 2.13 | 2.13 |
| its wait, ms | 82 (78 to 82) | 79 (75 to 83) |
| its MB between nodes | 3.33 | 3.33 |
| query 06, core-seconds | 0.91 (0.90 to 0.93) | 0.74 (0.70 to 0.75) |
| a count of no rows, CPU ms | 56 (50 to 56) | 54 (53 to 58) |
| idle, cores | 0.72 | 0.72 |
| a node's peak, MiB | 47 to 49 | 41 to 44 |

Only query 06 and the peak are outside the noise.

## The profile

Of the twins' mix, scans take about 30% of the operators' time, joins 30%, partial aggregation 15% and exchanges 13%. Of all samples the kernel has 17%, in which page faults are 4, reads of files 3 and
sockets and their waits 5. jemalloc has 7% and tokio 4%. No single loop has 4%.

| change, on the twins | CPU before and after | kept |
|---|---|---|
| **Indexes cost more scans the more of their cache they would take.** A small node built [one](1401-indexes-that-build-themselves.md) for each join key of a fact, and they pushed each other out | Query 06: 1.91 to 0.77 s, and in two other runs 1.32 to 0.65 and 0.72 to 0.64. Query 10: 11 to 33% less | yes |
| A semi join takes its rows from the positions that the probe found. They went through flags, a bitmap and a filter | Query 16: 7 to 10% less. Query 20: 2 to 20% less | yes |
| A point plan that scans much runs within a replica group. It had called all 100 nodes. On 400 such a query has an ordinary plan | The count: 35 to 20 ms, and 30 to 12 KB | yes |
| A scan yields when its slice has ended, and not after every row group | Queries 01, 02, 04 and 07: from 1% more to 8% less, so not shown | yes |
| [The code in huge pages](1701-the-code-in-huge-pages.md) | 7% less. The quiet machine granted none | yes |
| [An endless wave of probes](bugs/1700-a-probe-that-set-off-probes-for-ever.md) is gone | An idle cluster that had caught it sent 400 KB a second, against 13 | yes |
| The whole heap in huge pages | 1% less | no |
| jemalloc's thread caches up to 256 KiB, without random offsets | 1% less | no |
| Asking the kernel for slices of 30 ms for the workers, to keep their caches warm | 2% more | no |

The first four were one build, and each is judged by the queries that it bears on. In two of its three runs, the "before" had caught the wave of probes.

## Straight after a load

Sixteen COPYs leave sixteen small segments in each shard, which is just enough to start a merge. So the facts are written twice: the twins' disk fell from 8.7 GB to 4.9 within minutes.
In the 30 seconds after the quiet load, with the probes mended, "idle" nodes took 5 cores and sent 23 MB a second. The queries that followed, each in its first run, took 2.5 times DuckDB's CPU. Nothing was changed.

## The roofline

| 400 nodes, of which 137 work | floor | quiet | times |
|---|---|---|---|
| a stage on a node: two messages and a plan ([1360](1360-a-stage-in-two-messages.md)) | 0.18 ms | 0.35 ms, without idle upkeep | 2 |
| a count of no rows | 25 ms | 54 ms. It was 416 before 1360, on a machine of the same kind | 2.2 |
| the weighted mix at 17 GB: a quarter of the 0.3 core-seconds that the rows of 69 GB need, and a third of the 0.35 for 400 nodes | 0.2 s | 1.7 s | 8 |

The floors are estimates. Of the 1.7 core-seconds, starting and ending stages is about 0.1, and idle upkeep during the wait 0.06. Removing both would leave us at about twice DuckDB's CPU.

**The next limit is work that each node repeats, and work between nodes.** Queries whose time goes into colocated rows are already near the aim: 01 takes 0.5 of DuckDB's CPU, 09 0.65 and 15 0.8.
Those that broadcast a dimension, so that 137 nodes decode it and build its table, take 2 to 3 times (03, 19). The large shuffle of 08 takes 4.
The worst are the small ones (02, 05, 10, 11), at 5 to 12 times. They pay about 3 ms on each node and up, for a dozen operators and for tiny segments of dimensions that lie in 1,600 shards.
Keeping small tables in fewer shards would attack that directly.

## Not built

- **Idle upkeep** is 43 wake-ups a second on each node, at 35 µs each. One beat for all timers might save a quarter of them, which is under 1% of the machine, and would move the timing of failure detection.
- **Fewer page faults.** The backstop cannot tell free pages from unreserved memory, so it purges once both together pass 30% of the budget. By reading the code, that is why a warm query still faults 20,000 times.
  It could subtract jemalloc's count of free pages, for at most 5%. We left the guard of the budget alone.
- **An ORDER BY without a LIMIT** is still sorted on the coordinator.

## Wrong guesses

- That listings which expire, the decoding of plans or the opening of footers would show. None has 1% of the mix.
- That point plans gained nothing from groups. We took the change out (546efb51), because a script had asked the wrong twin for its plan.
