# One table for two workers

**Problem.** Tables of aggregations had a fifth of the samples on the queries of [3060](3060-plans-for-what-tools-write.md). With one thread on each node instead of two, the same queries took 1.15 times DuckDB's CPU instead of 1.33,
and a grouping by nine keys took 2.0 s instead of 4.2. Each worker fills its own table. Merging them copies every text out, hashes it for its partition, copies it twice more, and then hashes and stores it again.

| Option | Verdict |
|---|---|
| Deal the rows out by their hash first | Not built. It copies every row and hashes it twice |
| Merge the smaller table into the larger | Not built. A count is merged by a sum, so each accumulator would need a second way to add |
| Always use one table, behind a channel | Not built. With few groups, which is the usual case, each batch would change cores for nothing |
| **The second worker hands its batches to the first if its first batch has many keys** | Chosen, for exactly two workers and keys that are not all integers |

Both workers still do the work below and above. By those figures the shared part should take no longer than the two tables and their merge did, but **waits were not measured**, for lack of idle cores. With three workers or more nothing has changed.

`row_number() = 1` likewise uses one table for up to two workers. If that is refused memory, the rest is dealt into shares, where one worker used to sort it all.

| The operator's own CPU in `EXPLAIN ANALYZE`, single runs with the same plan | before | after |
|---|---|---|
| 3 million rows into 500,000 groups by a digest | 1,476 ms | 773 |
| 1.4 million rows into 900,000 groups by nine keys | 2,644 | 1,286 |

## Small things beside it

Long keys are hashed without a call, and strings are copied by one fixed size for each array, into memory that is not zeroed first. Neither was measured alone.

Tools make keys by `md5`, whose steps each wait for the last. 32 texts are now digested at once, one in each lane of the vectors (`vectors/src/md5.rs`), and `||` no longer allocates for each row.
The digest of 30 columns of a million rows took 2.28 core-seconds and takes 1.26. The same text without its digest was timed at 1.66 and 1.59, so the noise is larger than what is left of the digest.
