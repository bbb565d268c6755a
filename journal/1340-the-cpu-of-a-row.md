# The CPU of a row: the roofline, and where we ended

**Problem.** CPU limits the main job. A kernel written by hand for Larkspur's queries 01, 03 and 09 takes 1 to 3 ns for each input row, and the engine took 30 to 130.

All figures here and in 1341 to 1346 are from a virtual machine with Xeon cores of 2.1 GHz, which had five times more work than cores. Equal runs differ by 10 to 15%, so
smaller differences mean nothing. The builds are incremental, and the later ones have their top crate, with the allocator's wrapper, at a lower level of optimisation than the first.

## The roofline

One core, on 8,192 values in its cache, in ns a value, the best of 300:

| | any x86-64 | AVX2 | AVX-512 |
|---|---|---|---|
| unpack differences and sum them | 1.18 | 0.38 | 0.30 |
| give NULLs their rows | 1.09 | 0.30 | 0.32 |
| widen 32 bits to 64 | 0.23 | 0.21 | 0.24 |
| compare 32 bits; 64 bits | 0.15; 0.88 | 0.10; 0.35 | 0.06; 0.10 |
| from a mask to positions | 0.61 | 0.24 | 0.21 |
| gather | 0.5 | 0.5 | 0.5 |

A gather from 1.6 MB takes 2.2 ns, and from 32 MB 8. Updating one of 200,000 sums takes 6 ns, and one of four million 19.

Query 01 at 1.5 GB reads four columns of 3.7 million lines and three of 1.2 million orders, which is 18 million values. With this format, and a column at a time, we estimate:

| step | ms |
|---|---|
| copying 30 MB out of the page cache, and checking them | 6 |
| decoding and widening, at 0.5 ns | 9 |
| a table of a million orders, at 6 ns | 6 |
| for each line: a probe and two gathers in order, three steps of arithmetic, a group and two additions, at 5 ns together | 18 |
| in all | 39 |

That is 8 ns for each input row, where the kernel by hand has 3, since it keeps every value in a register and knows that the orders are sorted.

## Where we ended

CPU ms, as the geometric mean of each query's best of three runs. TPC-DS had one or two runs. Every answer was equal to the first build's, which had been checked against DuckDB.
The builds did not take turns, but for one pair on four nodes. The last two columns also have other work of the same days: rewrites, which matter for TPC-DS and for TPC-H 17, 19 and 20, and in the last, lookups and cheaper stages.

| | DuckDB | before | [forms](1342-forms-from-the-scan-to-the-wire.md) | and [vectors](1344-vectors-chosen-at-run-time.md) | the last build | against DuckDB |
|---|---|---|---|---|---|---|
| Larkspur, 1.5 GB on one node | 80 to 104 | 69 | 50 | 41 to 45 | 42 | 0.4 to 0.5 |
| the same on four nodes | 80 to 104 | 93 to 107 | 89 | 90 to 96 | 82 | 0.8 to 1.0 |
| TPC-H, scale factor 1, one node | 136 | 167 | 145 | 121 | 88 | 0.64 |
| TPC-DS, scale factor 1, one node | 120 | 139 | 126 | 85 | 80 | 0.67 |

**The aim of a third of DuckDB's CPU on a few nodes is missed.** Query 01 went from 211 to 119 ms, which is three times the roofline above and eight times the kernel by hand.

At this size, four nodes spend about half of their CPU outside scans, joins and groups, and each builds its own table of a broadcast. Shares of all queries after the first step:

| scans, with reading | joins | aggregation | codecs | routing | tasks and the kernel | allocator and page faults | planning | the rest |
|---|---|---|---|---|---|---|---|---|
| 19 | 16 | 11 | 9 | 5 | 15 | 10 | 4 | 11 |

No function has over 5% there. The next limits are aggregations of many groups, which hash each twice; wide texts, whose pages are uncompressed whole for a few rows; and fresh memory for every table and batch.
