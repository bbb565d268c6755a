# Sending less, with no new operators

**Problem.** The first planner (`9eb9040`) had partial aggregation below joins and reduction by exact keys, and moved 0.65 MB a query
against the best peer's 6.7 MB. A few queries held most of what was left. Larkspur, 16 nodes, 2.76 GB, MB on loopback, single runs.
The changes landed together (`f125978`, `38ae2fa`), beside work on other crates, and were not measured one by one.

| query | before | after | what changed for it |
|---|---|---|---|
| 13 | 17.9 | 1.8 | wide columns last |
| 08 | 7.2 | 4.2 | buckets instead of keys |
| 16 | 2.0 | 1.1 | buckets instead of keys |
| 20 | 1.07 | 0.55 | buckets instead of keys, and estimates for composite keys |
| 09 | 6.1 | 2.0 | estimates for partial aggregation |
| all 22 | 0.65 | 0.49 | |

**Wide columns last** usually needs row ids, which our segments do not expose. But a top-N can run twice: once with nothing but keys,
and again, with all columns, on the rows whose sort key is among the first N. That is a semi join, needs no unique key, and is one
more alternative for the search. The price is a second scan.

**Buckets instead of a Bloom filter.** The keys' hashes, cut to `2^b` buckets a key, are ordinary rows. The exchange sorts them and
sends differences, about `b + 1.5` bits each, where a Bloom filter takes `1.44 b` and every sender's filter is as large as the whole.
The planner picks `b` where one more bit costs what it saves. A Bloom filter was not built.

**The wrong guess** in query 9 was that the rows of a join are independent draws of their key. Three line items of one order have
one customer and lie on one node, so grouping by customer was thought to save too little. Columns now remember how many rows of
their own table are left.

**Not done** then, and done since (entries 161 and 162). Keys are not passed into a subquery that is aggregated before it is joined: TPC-H 17 groups all line items, 1.7 MB at
scale 0.5, to use 105 groups. The right side of a left join is not aggregated early (TPC-H 13). Hot keys are priced, and partial
aggregation removes them, but they are not kept in place. One dimension that is joined twice is sent twice (Larkspur 14).
