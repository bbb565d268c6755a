# What to compact, and when

**Problem.** Every INSERT makes a file in each shard that it touches. After 10,000 of them a scan took up to 44 times as long as
after one bulk load. The goal is 1.5 times.

## Options (only the last was built)

| Option | Why not |
|---|---|
| Merge by size, wherever the segments lie | It mixes old rows with new, and a range of dates no longer rules out row groups. |
| Merge everything below the full size | It would rewrite every bulk load, while the first queries run. |
| **Merge neighbours in the order of their row ids, once there are enough small ones** | Chosen. |

Four tiny segments or sixteen small ones start a merge, and a segment waits until those after it add half its size. One with a
fifth of its rows deleted is rewritten. The first copy's node does it, within the throttle that moves use, and only while all copies
are up, so that old rows never end up with fewer. It checks that the rows add up before it commits.

## Measured

10,000 inserts of 10 rows on 4 nodes, against one load of the same rows, on a machine with ten times more work than cores.
Medians in ms, with each load's figure taken in turns with the inserts'.

| | segments | GROUP BY | `sum` | `sum` of 1% of the days |
|---|---|---|---|---|
| compaction held back: inserts / load | 76,002 / 16 | 530 / 12.5 | 306 / 7.0 | 81 / 4.9 |
| compacting, 5 s after the last insert | 19 / 16 | 13.0 / 8.2 | 9.9 / 5.5 | 8.9 / 4.8 |
| another run, 48 s after the last insert | 17 / 16 | 9.4 / 9.1 | 5.2 / 4.5 | 5.9 / 5.1 |

Let go, compaction turned the 76,002 segments into 16 in 14 seconds. Stored ids made the table 693 KB instead of 414.

**Within a minute the goal was met, at 1.0 to 1.2 times. Right after the inserts it was missed,** at 1.6 to 1.9 times. The extra 4 ms are the same for the scan that reads almost nothing,
so they were not in the files. We suspected the replaced listings, which a node keeps until the horizon has passed and walked on every scan.

That was it. A node now keeps them apart, by the version that removed them, so a scan meets only those removed after its snapshot
(f4f0a3f). The same inserts from 16 clients, then `sum`, medians of 100 in ms, inserts / load. One run each, with our own crates at
opt-level 1 and the machine as busy as above, so only the ratios mean anything. The inserts were down to 16 segments by the first column.

| after the last insert | 5 s | 10 s | 20 s | 55 s |
|---|---|---|---|---|
| walking all listings | 13.2 / 10.1 | 7.0 / 4.8 | 10.3 / 8.3 | 6.9 / 6.5 |
| keeping the replaced apart | 6.9 / 6.8 | 7.2 / 7.2 | 8.0 / 7.3 | 4.1 / 3.9 |
