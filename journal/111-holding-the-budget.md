# Holding the process to its budget

**Problem.** Operators reserved and spilled, and both workloads fitted (Larkspur at 2.76 GB on 16 nodes peaked at 63 MiB of 128, TPC-H at scale 10 on 8 nodes at 108).
But the promise is for any SQL, so we wrote about sixty hostile statements and read the kernel's high-water mark after each.

## The backstop (the options were reasoned about)

| Question | Options | Chosen |
|---|---|---|
| Which figure? | jemalloc's statistics. A counting allocator, with a shared counter in every allocation. The kernel's. | The kernel's, from `/proc/self/statm`: it is the promise itself, stacks and fragmentation included. |
| Who looks? | A thread on a timer: 400 nodes would wake a shared machine all day, and that thread can be starved while the workers run. Whoever handles a batch or reserves. | The worker, at most once a millisecond. An idle node does nothing. |
| Who gives memory back? | Callbacks into operators. A smaller pool. | The pool shrinks, and operators spill at their next batch. Finished spools have no next batch, so they are kept outside all accounts and written out by whoever needs the room. |

Before it withholds anything it has jemalloc release its free pages, or a query that has just ended would make the next one spill.

**The wrong guess** was that this would be enough. It canceled the right queries, but too late: one batch can make gigabytes between two looks. So each source got a limit of its own.
Peaks in MiB, on three nodes of 128 MiB with two threads:

| statement | backstop alone | with limits | what changed |
|---|---|---|---|
| `repeat(s, 1000)` in a filter | 804, canceled | 28, answered | An expression may make a 64th of the budget. Beyond it, the operator tries fewer rows. |
| a 50 KB literal in a `CASE` | 666, canceled | 34, answered | the same, for constants that are repeated for each row |
| 1,500 sums | 1,507, canceled | 29, answered | A step takes as many rows as made one batch last time. |
| 500 constants of 300 KB | 2,419, canceled | 20, refused | Calls that lengthen text are not folded into the plan. |
| 300 clients with 2,000 keys each | 333, 17 canceled | 36, all answered | Long statements queue for memory before they are parsed. |
| 200 COPYs into one node | 308, 96 canceled | 70, all loaded | Six receive at once. |

A 1 MB parameter that is used 400 times reached 3,828 MiB, and a long view read 40 times 278. Both are now refused while they are bound.

Halving a batch inside a scan's filter bounded memory, but held the thread for the whole batch, and a short query was still waiting behind such filters after a minute.
Conditions that can lengthen text now run in a filter above the scan, which pauses between steps.

## How large the pool is

Four clients each ran a join, a grouping, a sort and a window over 3 million rows, on the same three nodes. One run each, on a busy machine.

| pool | peak MiB | spilled GB | CPU s |
|---|---|---|---|
| 35% | 80 | 2.85 | 29 |
| **50%** | 86 | 2.68 | 27 |
| 65% | 99 | 2.42 | 35 |
| 80% | 93 | 2.64 | 32 |

A larger pool bought at most a tenth less spilling and no CPU, and the backstop takes most of it away again. At 50% TPC-H already comes to 84% of the budget. So it stays at half.
This was measured only at 128 MiB; a large node probably needs a smaller part for slack.

## Measured afterwards

| a self-join on one node, median of three | 128 MiB | 8 GiB | ratio |
|---|---|---|---|
| 4.5 million wide rows, about 520 MB a side | 4.95 s | 3.28 s | 1.5 |
| 34 million narrow rows, about 540 MB a side | 10.0 s | 11.8 s | 0.85 |

400 nodes of 64 MiB (26.8 GB in all) shuffled 28.7 GB of digests, 14.1 GB on the wire, while one receiver was stopped for 0.9 s of every second. It took 43 s and one attempt,
the answer was right, nothing spilled, and no node passed 29 MiB. Three nodes held 6.1 MiB and 22 open files each after 100 queries, and at most 6.2 MiB and 22 files after 40,000.
On a disk of 80 MB a sort failed with 53100, while another client's queries and a later write succeeded.

None of this ran under a kernel memory limit: the evidence is sampling from outside, and the high-water mark.
Later, at `9ed8481`, TPC-H at scale factor 10 ran on 8 nodes of 128 MiB, each in a cgroup of 160 MiB, which also counts the page cache. All 22 answers were right,
the kernel killed nothing, and the highest mark was 115 MiB, with mapped files.
