# What failures cost a statement that keeps its work

The design is in [2820](2820-kept-shuffles-in-waves.md). All runs are on 12 nodes of 128 MiB that share four cores, with a join of 17 million rows and four tables, or a COPY of 51 million rows. Every answer was right.

**The machine was crowded, and each figure is one run.** The same calm query took between 16 and 68 s, and 130 s beside a run of the simulator. So the waits show that statements end, and little more. CPU time and bytes are steadier.

## Without faults

| | CPU seconds: off | on | MB moved: off | on | MB spilled: off | on |
|---|---|---|---|---|---|---|
| query, with two aggregations | 42.6, 45.6 | 32.4, 38.6 | 418 | 451 | 4,907 | 310 |
| `CREATE TABLE AS` | 25.4, 30.6 | 26.3, 27.2 | 293 | 342 | 1,785 | 160 |
| three joins by text keys | 40.6 | 42.9 | 434 | 482 | 1,559 | 0 |
| `UPDATE .. FROM` | 19.8 | 15.0 | 54 | 71 | 1,240 | 0 |
| COPY | 40.5 | 38.5 | 115 | 115 | 585 | 585 |

"Spilled" leaves out the kept frames, which are about twice the bytes moved. The worst cost in CPU is 6%. Bytes rise by 8 to 31%, for the frames whose sender is also their owner, for smaller frames, and for results that were held in place before.
Where joins do not spill anyway there is no gain to set against that, and this was not measured.

## Under faults, as a ratio to the calm time

| | kill every 20 s | kill every 10 s | SIGTERM every 10 s |
|---|---|---|---|
| query | 0.61 | 0.42, 0.92 | 1.04 |
| `CREATE TABLE AS` | 0.88 | 1.07 | 0.60 |
| `INSERT` | 1.60 | 1.11 | 1.21 |
| COPY | 1.31 | 1.03, 1.19 | 2.00 |

Ratios below one are noise. The COPY's 2.00 is at the limit, and was not explained.

One death at three quarters, with the work that was done twice:

| | off | on |
|---|---|---|
| query | 2.02, with 18.8 s | 1.24, with 2.2 s of 20.4 |
| `CREATE TABLE AS` | 1.35, with 12.9 s | 1.57, with 1.1 s of 10.9 |

The repeated work is about a tenth. **The aim of a quarter more was not shown for the write.** Part of it may be real: the dead node's shards go to a few others, and the write's remaining segments need stand-ins.

Those two runs took three attempts for one death. In a cluster of one failure domain, the first mending asked the dead node for its frames, because its lease had not yet been seen to end. An avoided node is now asked only if two are missing.

## Next

Time all of this on a quiet machine, on large nodes, and on 400 nodes under the deaths of the first report.
