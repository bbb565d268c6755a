# What a large tenant's scans cost

## The problem

The three replicas of one shard set the capacity of the tenants workload ([3100](3100-an-overload-keeps-its-throughput.md)). A profile of 300 joins and 50 commits a second, at 2 GB, had these parts.

| share of all CPU | in | changed |
|---|---|---|
| 7.7% | `LIKE '%..%'`, which began a search for each text of 30 bytes | One search runs over the bytes of a whole batch, and a match is then given its row. With several parts, the longest chooses the rows that are tested |
| 3.6% | Testing a join's keys on every row. All rows passed the sieve, and then each went to a hash table | Keys without a gap are a range, which is tested on the stored offsets. A sieve that spans its keys decides alone |
| 2.0% | Copying all texts but those of a few deleted rows, before a condition ran on them | A condition that cannot fail runs on all rows if seven eighths are left |
| 8.7% | Taking the rows that an index has found | |
| 4.5% | Planning, of which the search for join orders is 1.4% | |
| 2.5% | Parsing and binding | |
| 11.6% | The `io` threads | |

So remembered join orders could save a seventieth, and were not built.

**A lookup inherited its time slice.** The slice belonged to the thread, and began anew only when a task yielded or the thread slept. On a busy node a lookup thus often found it used up, and went behind a turn of every long scan.
A fetch and a job's own tasks now begin a slice whenever they are woken (`executor/src/workers.rs`). That was found by reading, and not measured by itself.

## What it gains

Three alternating runs of 8 seconds on a quiet machine of 32 cores: 16 nodes, 2 GB, 3,000 joins and 200 commits a second asked for. The changes, and those of [3101](3101-what-a-small-commit-waits-for.md), **were not measured apart**.

| | before | after |
|---|---|---|
| joins reached | 2,770, 2,798, 2,192 | 2,948, 2,907, 2,789 |
| their median, s | 0.25, 0.29, 0.53 | 0.035, 0.042, 0.067 |
| their slowest 1%, s | 2.9, 1.9, 6.9 | 3.3, 1.9, 2.1 |
| commits reached | 196, 194, 157 | 196, 185, 170 |
| cores of the `short` threads | 15.5, 15.3, 14.3 | 14.1, 13.8, 13.2 |
| all CPU for each join, ms | 10.1, 10.1, 12.8 | 9.3, 9.4, 10.1 |

The medians fall so far because the new build is just within its capacity. The slowest 1% is still `reach`. **A join costs 8% less, where the aim was a third of the cost.**

## Five minutes

One run of the new build from cold caches, at 1,000 joins and 200 commits a second, with 16 writers. All 621 checked answers were right, and a join took 13.6 ms with its share of all other work.

| minute | 1 | 2 | 3 | 4 | 5 |
|---|---|---|---|---|---|
| slowest 1% of joins, s | **9.2** | 0.076 | 0.079 | 0.076 | 0.125 |
| of commits, s | **3.2** | 0.029 | 0.028 | 0.028 | 0.35 |
| busy cores | 14.1 | 12.8 | 12.7 | 12.9 | 14.9 |
| files | 10,594 | 9,466 | 8,501 | 8,787 | 8,538 |
| on disk, MB | 7,721 | 6,767 | 5,543 | 5,482 | 5,515 |
| the voters' files, MB | 889 | 889 | 889 | 889 | 889 |
| memory, GB | 8.9 | 10.8 | 9.2 | 9.2 | 9.1 |

Nothing grew. But bursts of 1,000 commits a second had made the voters' files large beforehand, so that row shows little. On four starved nodes with the live workload and a812e062, ten minutes at 20 to 70 commits a second had 2,100 to 2,700 files and 135 MB of voters' state from the third minute on.
The files that grew in [bugs/2480](bugs/2480-what-grows-under-small-commits.md) were probably those that [2902](2902-a-snapshot-keeps-only-what-it-sees.md) has since let go. Flushed rows still stay on the voters for as long as any older snapshot, bookmark or derived table does, up to 1 GiB.

**The first minute is not explained.** The cluster wrote 2.9 GB in it and soon deleted most, which looks like a build of the adviser. The host also took 192 core-seconds from that run, at times that we do not know.
