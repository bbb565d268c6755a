# A long statement keeps its shuffles, and runs in waves

**Problem.** Each failure started a statement again from nothing. On 400 nodes, a `CREATE TABLE AS` of two minutes had not ended after five and a half, because a process died every 80 s.
On 12 nodes, a query of 33 s never ended under a kill every 20 s. The aims: at most twice the calm time under such kills, a quarter more for one death at three quarters, and 10% more without faults.

## The options

| Option | Verdict |
|---|---|
| Waves over the driving scan: run the whole plan on a slice of one table at a time | Prototyped, and measured below. Every wave shuffles and builds all other sides again. An aggregation, a window or a full join above the scan needs a kept result anyway. The script is on the branch `driving-waves`. |
| Shuffles stay on the senders' disks, and a lost node's part is computed again from its lineage | Not built. The lost node's output of *every* earlier step is gone, so all of those must stay on disk, and must give the same rows again. Partial aggregates, hot keys that stay and `random()` do not. |
| Write each step into a hidden table | Not built. Parquet, three replicas and syncs cost about three times a shuffle, and a query would need an intent. |
| Send each frame to two replicas of its shard | Not built. It doubles the bytes on the wire. |
| **The sender keeps a copy of each frame that it sends** | Chosen. The second copy costs no bytes, unless sender and receiver are in one failure domain. Nothing is ever computed twice, so nothing needs to be repeatable. |

The chosen one also makes waves free. A kept shuffle is divided by shard, as tables are. So the join that reads it can run a few shards at a time and repeat nothing, and a write leaves no more files than before.

`INSERT` of a join of 17 million rows with four tables, on 12 nodes of 128 MiB. One run each on a crowded machine, so only the cost and the bytes are compared.

| | integer keys: core-seconds | MB moved | text keys, all sides shuffled: core-seconds | MB moved |
|---|---|---|---|---|
| nothing kept | 29.2 | 291 | 54.9 | 559 |
| kept shuffles, in waves of shards | 23.9 | 339 | 48.9 | 632 |
| 4 waves over the driving scan | 25.7 | 375 | 123.2 | 1,260 |
| 8 waves over the driving scan | 27.7 | 379 | 135.7 | 1,412 |

I had guessed that waves over the driving scan would lose everywhere. Where the other sides are joined in place they do well, since their smaller tables no longer spill. They lose by 2.3 times once the other sides must move.

## How it fits in

- **The planner stays the same, and so does its loop.** One planner lives through all attempts, and plans for the first one's nodes. Each stage is then rewritten to run on "all owners" or on the coordinator, with shuffles by shard, and is validated again for the nodes of each attempt.
  Planning anew after a failure would have needed a way from a physical cut back to a logical query. A stage that fails the proof runs as before, and keeps nothing.
- **The proof of waves is the old validator on a node for each shard.** A wave is a run on some of those nodes. What remains to be shown is that each broadcast gives every wave the same rows. Any other is kept first.
- **Frames travel as rows of an ordinary exchange,** so its counts, credit and spills serve them unchanged. They are not decoded until the next step reads them.
- **Mending is a stage too.** Each frame's label names its other holder. The first survivor sends only the copies that are missing, which are about two nodes' worth. Copying all would have been simpler, but takes as long as a whole shuffle, and so might never end between two deaths.
  The sum of the rows on their owners proves that none was lost.
- **A lease is an open channel** from the coordinator to each node. The tree's channels would not do, since they end with a node in the middle.
- **Held results become kept ones.** They are dealt out by the key that the present plan wants next. If the plan stands, the next stage's shuffle disappears, and keeping has cost nothing.
- **Alarms still work.** Each operator of a step knows its number in the stage, so the planner hears of the whole stage, and EXPLAIN ANALYZE shows the plan as it was made.

## What I got wrong

- I had expected plain shuffles. The first plan that I looked at had two lookup joins, whose rows are stamped with a *node*, and those were 40% of the query. They are now stamped with a shard.
  A key is then asked for once by each shard instead of once by each node, so that is done only if the estimates say that it adds under a tenth.
- I had expected to pay about 10% for the disk and the barriers. CPU time is about the same or lower, because a wave's hash tables are a quarter of the size, and mostly no longer spill.
- A statement that had lost two seconds first counted as long, whatever its size. But every short statement that meets a paused node loses that much.

## COPY

A COPY from a client was written in rounds of 4 GiB. A round now also ends after two seconds, or a fifth of the time since the last failure, once it has 8 MiB for each shard. So the rounds of a calm COPY grow, and their number only with the logarithm of its length.

The figures with and without faults are in [2821](2821-long-statements-under-faults.md).

## Open

- Nothing was measured on more than 12 nodes, or on a real network, where the barriers between waves and the second copies cost more. On a wide cluster a frame has a quarter of the rows that a shuffle's has.
- A step has no more waves than a node has shards. [The manual](../crates/coordinator/README.md#what-is-repeated) lists the plans that are repeated in larger pieces.
- A result that every node holds (`broadcast_once`) is kept once and broadcast for each reader.
- Long work does not yet give way to others between waves, beyond losing only one wave when it is preempted.
