# A test of bytes that failed by chance

**Symptom.** `no_larkspur_query_moves_a_fifth_more_than_it_did` failed once, with query 17 at 18,039 bytes for a recorded 14,728.

**Cause.** Where a table's random sample is two standard deviations from the rules, it overrules them. Query 17 then shuffles to four nodes instead of gathering, for 22% more bytes.
That happened in 2 of 35 samples. The test allows one of its seven, so it would fail in about one run of twenty.

| Option | |
|---|---|
| Record today's medians | Worse. Queries 6 and 13 also have two plans, 27% and 46% apart, which their stale figures had hidden. |
| **Ask for four deviations where the correction is under 1.5 times** | Chosen, so that the same data gets the same plan. It moves other estimates by less than half. What that costs was not measured by itself. |
| Record the dearest plan that each query is known to get (ba83c292) | It loosens the test for query 17 by 22%, and leaves the plan to chance. |

Query 17 keeps its recorded figure. Queries 6, 11, 13 and 22 keep their older and higher figures, since 35 samples cannot show that those plans are gone.

## Why query 1 had grown by 16%

Its figure of 3,185 bytes dated from 7961b4c5, and 52a32c69 recorded 3,703. It moves only partial sums, so most of that is plans and reports. On the test's data and eight nodes:

| | b0da9c4 | 7cc14ac4 |
|---|---|---|
| bytes moved | 3,314 | 3,696 |
| operators | 10 | 12 |
| under `EXPLAIN ANALYZE`: rows, KB | 1.5 | 1.4 |
| under `EXPLAIN ANALYZE`: plans and reports, KB | 2.4 | 2.9 |
| the same for counts whose plans have 4, 6 and 10 operators in both builds, KB | 0.87, 1.2, 1.5 | 1.1, 1.4, 1.8 |

So no more rows move. A plan of the same size costs 200 to 300 bytes more, and the reports have gained each operator's CPU time, its slowest node and the id of the run.
The query also sums up early now. That adds two operators, which the last row prices at about 100 bytes each. The first 129 bytes came before b0da9c4, and were not traced.
