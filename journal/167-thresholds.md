# A top-N that guesses where it ends

**Problem.** Query 13 wants 100 orders, and at 400 nodes took 5 million through two joins to find them: 38 MB and 7.9 core-seconds.
`SELECT * FROM orders ORDER BY ordered_at DESC LIMIT 100` decoded every column of every order.

## Options
1. **A threshold from the table's sample.** Add `key >= t`, which reaches the scan. The rows that pass are a prefix of the order whatever `t` is,
   so if the LIMIT finds all of its rows they are the right ones. If not, run the query as written. It costs no bytes to choose `t`. Built.
2. A threshold from the data: a first stage takes the top few hundred keys. It would be tighter, since one row of the sample stands for a thousandth
   of the table. But it scans once more, and gathers hundreds of keys from each of 400 nodes. Only reasoned about.
3. A top-N operator that tells its scan its worst key so far. That cannot pass a shuffle, and each node learns alone. Only reasoned about.

The trial is a held result like any other, and falling short is one more way to give up. It is the one place where a measurement decides an answer.

## Measured
16 nodes, 2.76 GB, milliseconds of CPU as the median of five, with `shardline.without = thresholds` and with them.

| | without | with | KB without | with |
|---|---|---|---|---|
| query 13 | 472 | **273** | 870 | **168** |
| the 100 latest orders, all columns | 1,665 | **76** | 90 | 90 |
| the 100 dearest orders, all columns | 1,724 | **439** | 94 | 89 |
| the 20 latest line items, with their product's name | 350 | **154** | 87 | 132 |
| the 20 latest orders with a return before 2026, where the guess fails | 166 | 187 | 385 | 404 |

It adds stages: query 13 has five instead of three. And the fourth row moves more, since the prices trade a byte for fifty rows of work.

## How much to risk
At first every trial had to halve the price, and a lone scan never did, because both plans gather the same rows. A lone scan that fails has moved next to
nothing, so it is now tried whenever it is cheaper, and anything else only at half the price.

That does not keep out every failure. TPC-H 18 at scale 0.5 has a HAVING that leaves too few rows for its LIMIT, which no estimate sees. In single runs on 8 nodes
it moves 13 to 29 KB for 11, and takes about a quarter more CPU. No other query of TPC-H changed.

A query is admitted on its first plan. If its trial fails, it keeps the place that the trial earned.

## Two weaknesses that showed later
- With `estimate_scale` at 0.0025 or 400 the trial is not taken, so query 13 moves what it did before there were thresholds. That is 6.7 to 7.6 times its new figure, where our aim for bad estimates is 3.
- For a LIMIT of a few rows the threshold is the sample's very first value, which is too strict about one time in twenty. The query then runs as written.
