# Fewer page faults

**Problem.** Page faults and purges took 6% of Larkspur's CPU on nodes of 128 MiB, at 6,000 faults a query, and 12% of TPC-H's on 32 threads.

**Small nodes.** The backstop could not tell free pages from memory that nobody had reserved. So it purged whenever the two together passed 30% of the budget, and an idle node already holds 20%.
It now asks jemalloc how many pages are free, and leaves them alone while the process is well below its budget. Above that, all is as before.

jemalloc counts pages that were never touched, both among the free and among those in use, so the lower of two estimates is taken. Its figures need a new epoch, which costs about 100 µs with a cold cache, so a count stands for a while.
The pointer to an arena's count of pages, which would have cost nothing, is gone from the version that we link.

Four rounds of the 22 queries on 24 nodes faulted 421,000 times instead of 586,000. **The busiest nodes gain little.** The column cache ([2841](2841-the-column-cache.md)) and their statements take them past the limit. Faults fell only from 5.6% of the samples to 4.6%, and counting took 0.6%.

**Large nodes.** Each worker has an arena, and a table was made in that of whichever worker came to it. So the next table seldom found its pages. Blocks of 1 MiB or more now come from one arena.

| TPC-H at scale factor 4, 32 threads on four busy cores | an arena for each worker | one for large blocks |
|---|---|---|
| faults in queries 09, 10, 18 and 21, four times each | 1,276,000 | 947,000 |
| their CPU, as a geometric mean, ms | 910 | 816 |
| that of eight queries in another run | 457 | 445 |

**What failed.** The first build used jemalloc's first arena, which has no huge pages. Queries 10 and 18 were then no faster than before the column cache, probably since their tables had lost the huge pages of the workers' arenas.
The arena of large blocks now gets half of the node's huge pages.
