# Plans for what tools write

**Problem.** An unseen warehouse takes 1.33 times DuckDB's CPU and moves 31 MB a query. Night no longer shows why: we had tuned to it. So we wrote 22 fresh queries as dbt and BI tools do, for a marketplace of stays:
1.2 GB, with UUIDs, digests and codes as keys, on 16 nodes of 256 MiB and two threads. They took 1.3 to 1.6 times DuckDB's CPU and moved 23.5 MB, which is close enough to serve as a model. The generator and the queries are not in the repository.

The profile was flat, and no function had more than 6%. The plans said more.

| What the plans showed | Change | Query | MB: before, after | CPU, s: before | after |
|---|---|---|---|---|---|
| `date_trunc` was taken to have as many values as its column, so 900,000 rows were shuffled for 96 groups | Periods, fields and the labels of a `CASE` are counted (`costing/values.rs`). What other functions make counts as a guess, and so gets a partial aggregation | a pivot by month | 25.2, 21.1 | 1.87-2.56 | 0.93-1.10 |
| A key with a few common values was taken to follow Zipf's law in all rows. 49,000 distinct keys by node were expected, and 400,000 came. That chose lookup joins | The rows that the law leaves over count as even | four joins under two distinct counts | 28.2, 16.9 | 1.48-2.26 | 1.01-1.50 |
| Keys passed into aggregations, but not into windows | They now drop whole partitions | the latest payment of recent bookings | 41.6, 7.3 | 1.26-1.60 | 0.66-0.85 |
| `count(p.id)` shuffled the id | A flag is made at the scan | a count under nine group keys | 39.9, 18.6 | 3.44-3.97 | 2.17-2.22 |
| A partial aggregation of wide keys that dropped 2% of the rows took a fifth of its query | It is left out if it keeps three quarters of both the rows and the bytes | cohorts | 24.9, 22.0 | 1.60-1.83 | 1.15-1.30 |
| Nothing removed a `LEFT JOIN` that is never read | It goes if the query's text proves one partner, or repeats do not count | none of the 22 | | | |

**No figure is of one change alone.** One build took up to 18 minutes, so all were built together with [3061](3061-one-table-for-two-workers.md) and [3062](3062-keys-that-repeat-now-and-then.md). Each row names the query whose plan that change altered.
The ranges are the best and worst of three runs, old and new in turn, at a load of about 200.

| All changes | before | after |
|---|---|---|
| The 22 queries against DuckDB's CPU, geometric mean of the best runs | 1.32 (1.28 in an earlier series) | 1.07 (0.98) |
| Their mean MB | 23.5 | 19.3 |
| Night's 16 queries at 1 GB, CPU in s and MB, one series each and not in turn | 16.4, 164 | 15.2, 164 |

Four of the 22 were 4 to 18% slower in their best run, which is within the noise, and one moves 2% more. DuckDB was timed once, earlier, so only the ratio of old to new is sound. **These gains are on queries that we tuned to, and Night hardly gained.** The aims of 0.8 and 12 MB were missed.

## Wrong guesses

- At first the partial aggregation was left out by its rows alone. One that turned a UUID into a count went too, and its query moved 42.6 MB instead of 28.4.
- We expected most bytes to be avoidable. Most are random keys that must meet, at 14 bytes each.

## Not built

| | |
|---|---|
| Leave a window's tie-breaking id behind, and start again after a tie | By its generator's odds, Night at 1.5 GB has about 20 ties, so it would always start again. A prefix of the id fails for ids that rise with time, as many do |
| Trust declared keys for an unread join | Rows of an earlier version may be older than the key, and we had no time to rule that out for every source |
| Price a partial aggregation of integers by its groups | One of Larkspur's plans on 400 nodes spends a third of its CPU in such a step. We had no time for it |
