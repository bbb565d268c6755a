# The load that took the voters over their budget

**Problem.** The first load of 69 GB on a quiet machine failed with 53200, and a node had reached 200 MiB of its 128. It had never happened at
6.9 GB. A second load, watched node by node, failed too: about when 16 COPYs of line_items ended, all five voters leapt within seconds, the
leader from 49 to 316 MiB.

**Cause.** Each large commit publishes the table's statistics, every node then pulls all the versions that it lacks, and a voter made the
answers for all of its askers at once, with no limit. That probably also explains the tens of megabytes seen on loopback just after a load.

**Fix.** A voter has at most eight updates made and unsent. Measured on 400 nodes, with 16 transactions of 8,000 wide rows committing together:

| | the leader's peak | two other voters |
|---|---|---|
| no limit (4d151d9) | 152 MiB | 92 and 100 MiB |
| **eight at a time** | 55 MiB | 46 and 45 MiB |

The full load still failed with this (173.7 MiB, at `3f46de7`). Sending only the newest statistics would also save the bytes, and was not built.

**The fix, made tighter.** A turn that ends when its answer is queued bounds nothing on a slow link, since a channel queues 256 KiB at
once. Now (`desk.rs`) a voter makes two answers at a time, and counts large ones against 8 MiB until the transport has dropped them.
Large commits also piled up in the leader, and a caller that timed out added another copy. Now two are read at a time, and the rest
wait with their senders. Peak anonymous MiB on 400 nodes on loopback, sampled five times a second, with the allocator keeping no free
pages, while 20 clients each insert 10,000 rows of 18 columns three times (one run each; the median node had 14):

| | the leader | the largest other voter |
|---|---|---|
| no limit | 159 | 244 |
| answers counted until sent; all commits read, four decoded | 74 | 31 |
| **and two commits read at a time** | 58 | 32 |

What still grows: one commit with the number of shards, and the leader holds it several times over while it sends it to four voters; one
channel window for each waiting commit; one answer with the statistics that its node lacks, or with all its manifests after a restart.
Segments themselves stay on disk. The table's keeper of statistics reached 53 MiB in these runs, which was not looked into.

**A second mistake.** The benchmark took the half-loaded cluster for a loaded one, and spent twenty minutes finding answers wrong. It now
refuses a kept cluster that has an empty table.

**Still open.** A load over 16 connections leaves 16 segments in each shard, which is just what starts a compaction, so the table is
written twice. The second writing now waits for the load to end (journal 032).

## The leader still passed its budget
The full load (400 nodes of 128 MiB on one machine, 16 COPYs at once) was run twice more, watched node by node. Both failed with 53200 after about 200 seconds.

| | the leader, before the leap | its peak | any other node |
|---|---|---|---|
| `b196c5e` | 79 MiB, and 100 earlier | **137 MiB** | at most 74 |
| the same, with a large proposal keeping its turn while Raft holds it | 65 MiB | **148 MiB** | at most 86 |

Both times the leap took a few seconds, and the leader logged that it had been elected again just then. Each COPY of orders had also spooled 3.2 GB to
the same disk, to be able to try again, so we suspect a stalled fsync. What piles up meanwhile is not known. No row was lost: the COPYs that ended are whole, and the others left nothing.

| guess | test | result |
|---|---|---|
| proposals that timed out pile up in Raft | the second run above | no better; the change was dropped |
| purging large entries from the log | 14 large commits, then 1,600 small ones | 64 MiB at most |
| any election | the leader stopped for 2.5 s under 16 large commits | 49 MiB at most |

## What heap profiles showed
All three guesses were wrong, and so was the stalled fsync: on real machines it happened with no election at all. We stopped guessing, built with
jemalloc's profiler, and ran the load in memory with every fsync blocked for 6 seconds of each 15. There were two causes, one behind the other.

**A Raft entry was as large as its commit.** A COPY leaves a segment in each of 1,600 shards, and each describes itself in 800 bytes. For each
voter that lacks an entry, the leader reads, decodes and encodes it again: 33 MiB of a heap of 57, at a fifth of the full load. Now a commit goes through Raft in
parts of 256 segments, which wait on the voters' disks.

**Some commits were twenty times that large.** With only the first fix, voters still reached 128 and 159 MiB, and the profile showed 28 MB of
segments in a single commit. `shardline.queries` said why: three of the 16 COPYs had run in 17 to 26 turns. More COPYs than slots had been passing the slots
round every four seconds, and every turn leaves a segment in every shard. Those three were also the last to end, by two minutes.

| change | why |
|---|---|
| Loads get half of the heavy slots at most, and give way only to each other | Analysts never wait for a load, so a load need not stop for them. |
| While its rows keep coming, a COPY's turn lasts as long as all its earlier ones together | The number of turns grows with the logarithm of its time. |
| A voter reads a commit twice, a part at a time: to check it, and to write it | It never holds one whole. |
| The coordinator reserves for its transactions' segments, and refuses them at a quarter of its budget | They cannot spill. Keeping them in the catalog instead would lift the limit, but a transaction reads its own rows and tops up their copies; not built. |
| The rows that a COPY keeps for another attempt are compressed | 350 MB for each COPY of orders, not 3.2 GB. |

| the full load, with blocked fsyncs | the largest node |
|---|---|
| commits cut into parts of bytes, and joined again to be applied (`3e49391`) | 128 MiB, and 159 with the profiler |
| **all of the above** (`bad5efa`) | **77 MiB** |

The second run was slowed by other work and took 575 s, the first 296. Two tests of the second cause that we made on the way showed nothing, since they
left out the long COPYs of orders. It took the whole load.
