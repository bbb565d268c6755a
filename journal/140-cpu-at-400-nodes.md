# Where the CPU goes on 400 nodes

**Problem.** At 69 GB the mix's mean query took 10.5 core-seconds, so 6,000 an hour would keep 55% of 32 cores busy. All figures here
are from a machine that was busy with other work.

**Wrong guess.** We expected the fixed cost of a stage to dominate. Query 2, which is little else, takes 1.9 core-seconds, or 5 ms a
node. The profile is mostly work on rows. The dearest queries had wide broadcasts, which each of 400 nodes decodes and builds: query 16
took 76 core-seconds and query 3 took 24. Those are the planner's to fix.

| change | reason | measured |
|---|---|---|
| freed pages stay 10 s, not 0.5 | a fifth of the time was the kernel's, much of it page faults | queries 1, 3 and 12 on 400 nodes: 22.2, 23.0, 6.2 s became 19.2, 20.4, 5.5 |
| integer join keys keep their order in the table, and are hashed only if they crowd | a quarter of query 1 was looking up and filling in a 3 MB table at random, though both sides come in order | only together with the others |
| short strings are gathered 16 bytes at a time | `memmove` was 13% of query 3 | only together with the others |
| all three (90312cd), and a build that is not incremental | | the mix on 16 nodes: 0.315 s became 0.283 |

So the last two are within the noise of that machine, and a quiet one should judge them. What is left is flat: no function has more than 13%.

**Not built.** Bitmap filters from a join into its scan. A row group decodes whole if one row survives, and decoding integers is a tenth
of the selective queries 4 and 6, so there seemed little to save. This was reasoned from the profile. They were built later (journal 033).

**Loads.** A COPY's buffer gives each of 400 nodes a few rows at a time, and the profile showed the write paying by the batch (sorts in
the statistics, allocations). The write now gathers whole batches first. The effect was not measured alone.
