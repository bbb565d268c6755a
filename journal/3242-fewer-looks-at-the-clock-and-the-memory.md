# Fewer looks at the clock and the memory

**Problem.** [3021](3021-what-small-nodes-gain-from-warmth.md) gained 4% of the mix by reading the thread's CPU clock a tenth as often, and the process's memory an eighth as often. It kept neither, since plain longer periods would blind the meters and the backstop.

**The clock.** The wall clock misleads only where the thread was off its core, and that shows as a long gap between two readings. So any step of 200 µs or more still ends with a true reading, and only a run of shorter steps is estimated, for up to 2 ms.
A node that is paused or starved is seen as before. Interruptions of less than 200 µs count as work a little more often.

**The backstop.** A thread can touch 2 MB in a millisecond. The next look comes when the node's threads could first have reached the mark at which it stops admitting, and after 1 to 8 ms. A node near its budget, or with many threads and little memory, looks as often as before.
The allocator's ceiling, which is what keeps statements within the budget, is unchanged.

| the weighted mix, core-seconds a query | first round | second | third |
|---|---|---|---|
| before | 1.417 | 1.433 | 1.692 |
| after | 1.405 | 1.352 | 1.661 |
| ratio | 0.99 | 0.94 | 0.98 |

These are 400 nodes of 128 MiB with 17 GB and seed 29, on 32 EPYC cores, with idle upkeep included. The host was busier in the third round. **The gain is about 2%, and within the spread of the runs.** The two were not timed apart.
The later build also has the changes of 3240 and 3241, which do nothing for one client on one machine. The rules give up some of the 4%, or that was partly luck.

**Not taken up.** Fetching only some columns of a narrow file saves bytes once for each node and file, and no CPU afterwards. Two shards for each node instead of four were not measured.
