# The load on 1,000 nodes, again

**Problem.** [Entry 144](144-the-leader-of-a-thousand.md) mended the likely cause of two failed COPYs, but nobody had run that load again: 69 GB by 25 loaders, on 1,000 nodes of 128 MiB.

At `30eae7f`, on 124 machines, it ended after 565 s with no failure, and all 22 answers were right. But the leader had still carried 7.9 GB and used 461 s of CPU, and peaked at 116 MiB.

## Two causes
1. **Nearly all nodes read the feed from the leader.** Entry 144 guessed that they were sent there and stayed. In truth they began there: a node remembered who had answered last, and while a cluster starts
   the founder is the only voter. Now a node remembers only a voter that answered in place of its own.
2. **Every pull looked at every record twice,** 4,000 shards among them. That was 74% of the leader's profile. A write changes no shard, so a voter now notes when the shards last changed, and skips them for a node that has heard of that.
   An index of all records by version (only reasoned about) would cost every node memory.

The second run had 16 nodes on each of 64 machines, and other changes too, among them less compaction during loads. **We stopped it after 440 s, with 14 loaders done.**

| | before, at 465 s | after, at 425 s |
|---|---|---|
| the leader: CPU, bytes, peak | 382 s, 7.3 GB, 107 MiB | 188 s, 2.9 GB, 89 MiB |
| the other voters | 206 to 304 s, 1.2 to 1.6 GB, 95 MiB | 205 to 246 s, 1.1 to 2.2 GB, 79 to 82 MiB |

## Wrong guess
That the leader made the load slow. It was no faster afterwards. A COPY takes turns among the heavy statements, of which about three run at once, each at the pace of one thread. The last ones had waited
for 390 of their 440 s, and heavy queries wait behind them. Voters also grow for as long as such a load lasts, and shrink when it ends. We did not find out with what; the oldest COPY holds the horizon, and orders had 172,000 segments by then.

## A bug that the change brought out
With the new timing, seed 8 of the simulated restarts had a node that never came up. We read the log so: its first pull was answered by a former voter with an old disk, it took that answer's list of voters for the present one, and none of
those was left. It had stopped greeting the others by then. Now it greets them until it has caught up. The seed passes, but it takes another course now, so that proves little: no test forces this case.
