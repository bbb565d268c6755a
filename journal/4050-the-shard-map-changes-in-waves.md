# The shard map changes in waves

**Problem.** On 400 nodes at 18,000 joins an hour, the slowest 1% of short joins waited 2.4 s when calm, 10 s while 48 nodes joined, and 7.3 s while one machine was drained. The drain was a riddle, since hardly a copy was under way.

## What queries waited for

We ran 200 nodes as 25 machines on 8 cores, with only 160 MB of segments. So nearly no byte moves, and what is left is the cost of coordination. Joins arrived once a second, beside small commits and corrections. Every answer was checked.

| 974fe068, one run | took | commits | core-seconds a second | joins: median, longest |
|---|---|---|---|---|
| calm | | 5 a second | 2.8 | 0.16, 0.36 s |
| 200 to 224 nodes | 12 s | 661 | 5.2 | 0.32, 1.7 s |
| 224 to 216 | 6 s | 223 | 4.2 | 0.39, 1.1 s |
| 216 to 208 | **87 s** | **2,332** | 6.7 | **12, 55 s**, and one 58000 |

1. **The last drain split every shard.** So does one from 400 nodes to 392, or from 432 to 424, which is the size that the slow run had. Copies wait for a split, which is why none was seen. That run kept no log, so this is an inference.
   A drain from 448 to 440 on the real machines split nothing, and did not hurt. [4051](4051-machines-are-kept-even.md) has the cure.
2. **Nearly every query had a shard map of its own.** Each node completed its replicas and split its shards one commit at a time. For a map that it has not seen, every node of a query reads the ended records, builds the map, and searches for
   the replica groups, which alone takes 1.8 ms on 400 nodes. The profile's top had `Cluster::new`, the merge of ended records and `cover`, all on the threads of short statements. Slower queries hold older versions, which cost more, so it feeds on itself.
3. **A new machine was read from its first replica on,** while it had 79 more to receive. At full size that is 830 MB, for which the network takes 20 core-seconds of its two cores. Every query needs every machine. This is reasoned.
4. **A draining machine sent a third of all that moved,** since it holds each of those shards, and it was still being read. This is counted from the rule.

## Options

| | |
|---|---|
| Make a new map cheaper: several cached assignments, maps that share their parts | Not built. The groups change with every map, so the largest part stays. It does nothing for 3. |
| Each node completes all of its replicas in one commit | Not built. A drain has one replica on each of 96 nodes, and a node does not know when its neighbours on the machine are done. |
| The leader delays the nodes' proposals and takes them in bursts | Not built. It would look like a slow leader, and a replica would be read before the old one has gone. |
| A smaller `--move-rate`, or one for each machine | Not built. It makes the harm last longer. A machine that nobody reads may as well receive at full speed. |
| **Nodes note what they are ready for, and the leader asks them** | Chosen. One commit completes, turns and retires 128 shards, and the leader knows which machines still receive. |

The catalog checks each step as before, so an answer that is out of date costs only a refusal. Under cluster version 9, after five minutes, and for a shard that has lost a replica, a node takes the step itself.

## Measured

The same scene, with the changes of 4051 too, in one run. A phase has only 7 to 22 joins, so the small commits say more.

| before, after | took, s | commits | core-seconds a second | small commits: median, s | their longest |
|---|---|---|---|---|---|
| calm | | | 2.8, 2.5 | 0.08, 0.10 | 0.17, 0.38 |
| 200 to 224 | 11.7, 7.9 | 661, 387 | 5.2, 3.9 | 0.20, 0.17 | 1.6, 1.0 |
| 224 to 216 | 5.9, 4.7 | 223, 136 | 4.2, 3.6 | 0.17, 0.10 | 1.2, 0.22 |
| 216 to 208 | 87, 4.6 | 2,332, 145 | 6.7, 3.4 | 17.5, 0.09 | 44, 0.47 |

Most commits that are left list the files that a node has fetched, and change no map.

**Wrong guesses.** That copies were the drain's cost. And at first a filled replica waited for all others of its domain, also on a node that is read anyway. An existing test, in which one node does no repairs, showed that this only lets one slow node hold up a drain.
