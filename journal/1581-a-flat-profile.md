# The live workload's profile is flat

**The problem.** With its share of the commits, a dashboard join took 27 ms of CPU, so 1,000 a second filled 32 cores. A transaction took 24 ms. The aim was to halve both. **That was missed.**

**The roofline.** A point shape sends 17 to 49 packets at 30 to 65 µs, and reads a few thousand values: 1 to 3 ms. One join in twenty reads a fiftieth of the orders, which took 76 ms at 5 GB, or 3.8 ms for each join.
A transaction needs about eight calls, five voters' writes and a dozen pulls: 3 to 4 ms. So the floor of the mix is about 6 ms.

All figures below are from 16 nodes with 5 GB on four cores, which compilers shared. Trust the ratios, and to within a tenth.

| changed | share of the CPU before | after |
|---|---|---|
| Definitions, sizes and names were read from the B-tree for each scan. The newest are now kept decoded, for as long as the rows that they came from | 2.0% in the workers | about 1% |
| A lookup copied each segment's description, and searched three caches for it. A listing is now shared, has its summaries decoded, and leads straight to the indexes | 9.7% in opening scans, with the rows above and below | 6.1% |
| Each commit's row was appended to its shard's batch, which copied all columns, and each scan sorted all deleted ids. Rows now wait in a short tail, batches have indexes, and a few ids are searched in place | 2.2% in filtering inlined rows | under 1.4% |
| The caches' hash function | 2.5% in their searches | about 1% |
| The planner made a value of each row of a sample | 2.8% | under 1.6% |
| The fields of schemas are kept by each thread | up to 1.3% | not measured |

| one run each | before | with those, and point plans for writes |
|---|---|---|
| 80 transactions a second | 34.7 ms, 81 KB | 27.8 ms, 68 KB |
| 100 joins and 20 transactions | 27.3 ms, 23.7 KB | 23.3 ms, 22.3 KB |

The voters' part is in [1582](1582-snapshots-and-the-feed-from-memory.md). With that too, 80 joins and 25 commits took 21.9 ms and 31 KB for each join, and their slowest 1% 0.24 and 0.53 s. That was with `shardline.reuse = off`.
With the first adviser of derived tables, the same build took 24.9 ms and 61 KB, and 4.7 and 3.5 s.

**What is left** has no hot spot. No module has more than 6.3%. The kernel is 13% and the allocator 11%. Tokenizing a transaction's 5 KB takes 0.6 ms, which suggests that all code runs on cold caches: each wake-up goes once through much code.
So the next gain must come from fewer calls and wake-ups, and not from faster functions.

**Not built.**

- *Remembered plans.* Parsing, binding and planning together are 8% of the mix and 10% of a transaction. Rights, definitions, owners and derived tables would have to be taken anew each time, so perhaps half of that could be saved.
- *The allocator's settings.* Tried on some nodes of one cluster against the others: rarer collection of the threads' caches gained 2.5%, huge pages for the whole heap 3.5%, and both with larger caches 5.5%. That is near the noise, and huge pages escape the memory budget.

**Ten minutes** were run once, at only 15 joins and 35 commits a second, on starved cores and with that first adviser. A quarter of the transactions were never sent, and no checked answer was wrong.
Files stayed between 12,000 and 22,000, and the catalog's at 335 to 385 MB from the third minute on. **The nodes' memory grew throughout**, from 2.4 to 10.4 GB in all, and at most 775 MiB of a node's 4 GiB.
The likely cause is that caches keep the pages and indexes of replaced segments until they are full, but that was not confirmed. At 200 commits a second, the five voters' files reached 1.4 GB in 75 s, and 2.9 GB after bursts of 700 a second.
