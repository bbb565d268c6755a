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
Query 1 had grown by 16%, or 500 bytes, which was not traced.
