# Where CPU and bytes go with text keys

**Problem.** An unseen warehouse takes 1.13 to 1.21 times DuckDB's CPU and moves 29 MB a query. The aims are 0.8 and 12 MB.

**How we looked.** We ran Night's 16 queries at 1 GB, the 22 of [3060](3060-plans-for-what-tools-write.md) and 12 fresh ones in the style of BI tools, on 16 nodes of 256 MiB and two threads. The generator and those 34 queries are not in the repository.
The machine had a load of 150 to 200, so the same operator's time varied by half between runs. Shares within one run are sounder than any time.

| Share of all stages' CPU, by `EXPLAIN ANALYZE` | the 34 queries | Night |
|---|---|---|
| Shuffles, both ends | 39% | 42% |
| Aggregations and `DISTINCT` | 25 | 9 |
| Windows, and first rows of each key | 6 | 25 |
| Joins | 10 | 9 |
| Scans | 11 | 8 |
| Expressions | 5 | 3 |

| Share of the samples in 19 heavy queries, with call graphs | |
|---|---|
| Encoding frames. Of that, patterns 3.3 and `pco` 1.9 | 14.0% |
| Finding groups, of which half is two random loads in the hash table | 10.5 |
| Sorting a sender's buffer, and picking each frame's rows from it | 9.3 |
| Decoding frames, and joining small ones | 8.0 |
| Sockets | about 7 |
| The first row of each key | 5.7 |
| Scans | 5.6 |
| Dealing a window's rows into shares | 3.8 |
| Probing joins | 3.5 |

| What the bytes are | Example | MB |
|---|---|---|
| A random id that only breaks a window's ties | the first event of each session: about half of | 98 |
| Random keys that must meet, at 13 to 14 bytes each | 3 million events by their session | 46 |
| Two such keys under a distinct count by a key | sessions of each member, of which the second shuffle is 3 | 42 |
| One table, shuffled twice by the same key | two subqueries by member | 21 |

Among the plans that we read, no wide column crossed a shuffle only to be dropped by a join or a top-N, and no runtime filter came late. **A mean of 12 MB is out of reach of any codec:** the mean is 22, and nearly all of it is incompressible.

## What was done

[3221](3221-texts-are-shuffled-in-runs.md) and [3222](3222-windows-leaders-and-prefetching.md) take a few percent of the CPU each, at most. [3223](3223-the-price-of-a-key-that-repeats.md) takes a few percent of the bytes. **Both aims were missed.**

Eleven of the 34, with the old and the new build running at the same time, best of three: 1.40 against 1.35 times DuckDB's CPU, and 32.7 against 31.8 MB. Three were faster, by 23 to 43%, and two slower, by 21 and 33%.
That is within the noise, so **no gain of whole queries is shown.** That build still had a change that was found to be slower, and lacked the prefetching.

## Not built

| | |
|---|---|
| Send a tie-breaking id only for rows that tie | The largest saving of bytes that we saw. Tied rows need a second shuffle, and the validator a rule for it |
| One shuffle for two subqueries over one table | It needs a rewrite that unites their columns and filters |
| Turn texts into numbers before they are buffered | It would spare two copies of each key, but all batches of a buffer must then share one pattern |
