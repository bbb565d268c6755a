# The CPU of a row: what a flat profile still gave

**Problem.** Four large nodes should take a third of DuckDB's CPU on Larkspur, and one node of 32 threads should wait 0.7 times as long on TPC-H. **Both aims are missed.**

At 4 GB on four nodes, the operators' own meters gave aggregations 30% of the CPU, joins 29%, scans 21% and exchanges 12%. No function had over 4% of the samples.

## Each change by itself

One build had a switch for each change, which could be flipped between two queries. The table has the CPU of twelve Larkspur queries in sum, as medians of three, with only that change off.
The machine was a Xeon with ten times more work than cores, and the 32 workers shared three of them. **Differences under 2% are noise.**

| off | ms | the change gains | most, in |
|---|---|---|---|
| nothing | 3,956 | | |
| [recent buffers](1721-a-worker-keeps-its-buffers.md) | 4,096 | 3.4% | 01: 10% |
| [ranks](1722-a-join-by-ranks.md) | 4,074 | 2.9% | 16: 10% |
| from a mask to positions by AVX-512's compress | 4,044 | 2.2% | |
| [merging by ranges](1723-dense-groups-stay-dense.md) | 4,028 | 1.8% | 03: 10% |
| gathering close positions by two loads and a permutation | 3,991 | 0.9% | |
| a cheaper first array of groups | 3,986 | 0.8% | |
| sums of runs of one group | 3,965 | 0.2% | |
| an earlier trial of a worker's table, since removed | 3,965 | 0.2% | |
| probing with the keys, without making their codes first | 3,922 | none | |
| all nine | 4,394 | 10% | |

## All together

A quiet virtual machine with 32 EPYC threads, and the two builds in turn, three times. **It has no AVX-512**, so the two kernels that need that did nothing there. We learned this only from its profile.
The later build also has a few unrelated changes. The host was disturbed during the second pair, which gave most of the high ends. Reuse was off, and every answer was right.

| geometric means | before | after | aim |
|---|---|---|---|
| Larkspur, 11 GB on 4 nodes of 8 threads: CPU against DuckDB's | 0.71 to 0.80 | 0.68 to 0.70 | 0.33 |
| its CPU in sum, s | 12.5 to 14.1 | 11.7 to 13.0 | |
| Larkspur, 2.76 GB on 16 nodes of 128 MiB: CPU against DuckDB's | 1.43 to 1.49 | 1.35 to 1.41 | |
| its CPU in sum, s | 5.9 to 6.5 | 6.1 to 6.5 | |
| TPC-H, scale factor 10 on 32 threads: wait against DuckDB's | 1.16 to 1.44 | 1.03 to 1.22 | 0.7 |
| its CPU in sum, s | 42.0 to 49.7 | 36.3 to 39.1 | |
| TPC-DS, scale factor 5, one run: wait in ms, and against DuckDB's | 68, 1.05 | 67, 1.22 | 1 |

So TPC-H gained 14% of its CPU, and Larkspur on large nodes about 5%, with ranges that overlap. **Small nodes and TPC-DS gained nothing**: their ratios moved with DuckDB's own times.

TPC-H's 12 million lines at scale factor 2, as medians of the waits in ms:

| | before, 4 threads | 32 | after, 4 | 32 | from 4 to 32 |
|---|---|---|---|---|---|
| a sort | 641 | 196 | 555 | 162 | 3.4 |
| a window with partitions | 494 | 135 | 459 | 115 | 4.0 |
| 1.6 million groups | 154 | 75 | 140 | 78 | 1.8 |
| lines with their suppliers' parts, on two keys | 149 | 76 | 145 | 88 | 1.6 |
| lines with themselves | 340 | 289 | 208 | 207 | 1.0 |
| lines with orders | 105 | 124 | 54 | 84 | 0.6 |

The aim is 5. The sort and the window probably owe their gain to prefetching what they gather, which is the only change within them. The gather still has a quarter of the sort's samples.

## The roofline, and the next limits

[1340](1340-the-cpu-of-a-row.md) puts query 01 at 8 ns for each input row. On the busy Xeon it went from 33 to 27.

- **A join of two tables by their distribution keys takes one shard after another**, and each turn has half a dozen barriers. On 32 threads, at most four were at work for 46% of the join of lines with orders.
  Running the turns side by side, each on a few workers, would remove the barriers and hold more tables at once. It was not built.
- In TPC-H, at most four threads are at work for 17% of the time. The kernel has 22% of the samples, of which a sixth spin on its locks and a sixth copy pages out of its cache.
- Larkspur's worst queries against DuckDB (02, 05, 08 and 17) are short, or spend their CPU on semi joins and codecs that save bytes. No kernel will give those a factor of six.

**Wrong guesses.** We expected 30% from this list. Most loops that looked slow were waiting for memory, so with fewer instructions the wait moved to the next loop that touched it.
