# Two proposals at a time

**Problem.** Once a load of 69 GB made only a tenth of the segments ([4170](4170-what-a-parallel-load-waits-for.md)), its commits still took 7 to 20 s on 400 nodes. Meanwhile nine tenths of the cores were idle, and four voters' threads for the catalog used a fifth of a core.

A commit goes through Raft in parts of 256 segments, one after the other. A part of a table with a dozen columns has over 64 KiB, which makes it a large request. To bound its memory, the leader took two of those at a time from the whole cluster,
and each kept its place through the syncs, the replication and its turn to be applied. The small commits of 400 nodes' merges passed them. By arithmetic, the first load of 241 s committed 15 parts a second.
We found that limit by reading, after the samples had ruled out the voters' CPU. The leader's machine was short of cores, which made each round long.

| Option | |
|---|---|
| More places | A request is not known by its size before it is read, so the worst case grows with them |
| Smaller parts, which pass as small requests | Those are dropped when there are too many, and a commit would take more round trips |
| A commit sends its parts at once | They would queue for the same two places. It would help a lone commit, and was not built |
| **A proposal that has been read leaves its place, if it fits in a further 1 MiB** | Chosen. A dozen parts then share each round, and the worst case grows by that megabyte |

| 32 commits of 384 segments at once, on 96 nodes with eight cores and a real disk, in turn | seconds for all |
|---|---|
| before | 1.40, 1.45, 2.05, 1.48 |
| after | 1.00, 0.94, 1.19, 0.99 |

Those nodes were on loopback, so a round was short. **It was not measured on separate machines.**

**What it costs.** Raft holds an entry several times, so the leader may take some megabytes more. A small commit may find a dozen parts ahead of it in the log, where it found two.

**Wrong guess.** That the voters' CPU was all that the commits waited for. Our model had no delay between its nodes, and so hid this.
