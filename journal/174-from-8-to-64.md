# Where the wait goes from 8 to 64 machines

**Problem.** With 0.69 GB for each machine, 64 machines wait 1.8 times as long as 8. The aim is 1.5.

**Not slower machines.** This time the same 64 machines also formed eight clusters of eight. The four that we measured had geometric means of 58, 59, 61 and 68 ms, and the 64 had 111.
Query 18, which reads one shard, took 13 ms at both sizes.

**What the profiles showed.**

| | 8 machines | 64 machines |
|---|---|---|
| a stage that does next to nothing (query 02's first) | 3.7 ms | 9.6 ms |
| a broadcast of 2 KB, until the last node has it | 5.8 ms | 17.4 ms |
| query 17, whose shuffle goes to 8 nodes at both sizes | 27 ms | 145 ms |
| query 08's shuffle: the whole query | 106 ms | 309 ms |
| query 22, with eight times the rows for one client | 176 ms | 983 ms |

The broadcast crosses the stage's tree twice for its row count, and then takes three hops of its own. So we built flatter trees, in commit `81e7c74`:

- **A flat stage.** If orders and reports are small, the coordinator speaks to up to 64 nodes itself.
- **A wide broadcast.** One that turns out to be a single small frame goes to 16 or 64 nodes in a hop. Every node sees the same frames, so all choose the same shape unasked.

Geometric means in ms, of the median of four runs, with one binary on one set of machines (not those above). The small queries are 02, 04 to 07 and 10 to 12, twice 15 runs.

| | 64 machines | two clusters of 8 | the small queries on 64 |
|---|---|---|---|
| **fan-out 16, and 4 for broadcasts** | 82.3 | 47.1, 45.6 | 58.2, 58.9 |
| flat stages | 81.2 | 47.7, 47.2 | |
| and wide broadcasts, up to 64 KiB a link | 82.3 | 52.4, 45.3 | |
| and up to 1 MiB a link | 83.0 | 50.1, 44.3 | 56.5, 52.9 |

**Choice: neither.** The small queries gain about 4 ms, and the mean nothing. Flat stages also send more: query 02's first had 63 KB of reports instead of 49,
probably because no node on the way drops the rows that have become too many to return. And a root that sends 64 copies is the wrong thing for 25 Mbit/s.

**Wrong guess.** That hops were the cost. A round trip took 1.2 ms, and query 02's first stage took 6.7 ms with two hops and 6.6 with four. What one node saves in hops it seems to
spend on 64 packets, each of which these machines pass through a tunnel on their own cores.

**What is left** is 1.8 times, and most of it is work that does grow. Query 22 alone is a factor of 1.08 in the mean. A shuffle has eight times the frames for each node, and they compress worse:
query 21's took 1.0 bytes a row on 8 machines, and 2.6 on 64. The planner saves bytes by choosing few receivers, which then have eight times the rows.

## Encryption between nodes
The 22 queries five times, at `30eae7f`, on 63 machines (one had not got its files), with a secret. One run each, just after a restart.

| | geometric mean wait | CPU of three nodes |
|---|---|---|
| plain | 132 ms | 5.6, 8.2 and 5.9 s |
| `--encrypt` | 126 ms | 5.8, 7.7 and 5.9 s |

Its cost is below the noise, which is about 5%. These queries move 3 MB in the mean; a load was not measured.

## The operators' guide
Every command of [the guide](../docs/operators.md) ran on seven such machines, under a real systemd with journald. The machines do not boot with one, so it ran in a container on each,
which means that **starting at boot was not seen**. A killed node was restarted by its unit, and both ways of replacing a node had settled within 10 s. During growing, draining and a
rolling restart, 206 queries were right and two connections were refused by a node that was restarting. The restore went into the same cluster, after a `DROP TABLE`.

Two things were new. All these machines had the same host name, and so made one failure domain. And a dead node that has been drained stays listed as `down`, with no copies. The guide now says both.
