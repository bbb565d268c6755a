# Why voters grew during a load on 1,000 nodes

**Problem.** Voters grew for as long as the load of 69 GB lasted, to 116 MiB of 128, and shrank when it ended. [Entry 175](175-a-thousand-again.md) did not find out with what.

**How we knew.** We ran that load again, with 25 loaders on 1,000 nodes of 128 MiB, on 40 virtual machines of 2 cores. We did not try a smaller cluster first. One run of `59cfdd3` had jemalloc's heap profiler on.
A voter's live heap, in MiB:

| | after 3.5 minutes | after 6.5 minutes |
|---|---|---|
| the records in the voter's state | 1.4 | 9.9 |
| the same records again, in its follower | 1.5 | 7.5 |
| listings in its follower | under 0.4 | 1.1 |
| everything else | 12 | 10 |

**Cause.** The profile names the map of records, and the only record with a history that a write adds is its table's size. A load leaves small segments in every shard, and each node compacts its own with a commit for each table. So the
commits grow with the number of nodes, and each left a record. The oldest COPY holds its snapshot for as long as it waits for its turn, so none could be forgotten. Every node kept them, and a voter twice.

| option | |
|---|---|
| No record of the size for a compaction | Sizes would no longer be exact, and a stream of small inserts would do the same. Only reasoned about. |
| A COPY takes a new snapshot for each turn | It mends loads, and not other long transactions. Only reasoned about. |
| **Keep the history on disk**, with the rest of [entry 305](305-the-catalog-on-disk.md) | It needed no code of its own. |

Anonymous memory in MiB, from one run each on the same machines. We stopped both before their end. The voters of the second had the profiler on.

| | `59cfdd3` | `4755e9a` |
|---|---|---|
| stopped after | 620 s, with 14 loaders done; 13 by 520 s | 850 s, with 16 done; 13 by 520 s |
| the leader, once the first COPYs had ended, and at the end | 44, then 60 | 36 to 46 throughout |
| the leader's peak | 60, and rising | 54, in the first three minutes |
| the other voters' peaks | 52 to 53, and rising | 45 to 47 |
| a node that does not vote, at the same two times | 22, then 28 | 17 to 23 throughout |

**Wrong guess.** We expected the removed listings of [entry 185](185-segments-removed-long-ago.md). They were 1 MiB. But the run that reached 116 MiB was of `30eae7f`, before those had a limit and when the leader served nearly
the whole feed. `59cfdd3` reached only 60 here, so those two probably made up the difference. We did not run `30eae7f` again.

**Not better.** The load is as slow as it was, since about three COPYs run at once.
