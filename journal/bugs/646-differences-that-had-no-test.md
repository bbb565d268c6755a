# Known differences had no test

**How it showed.** Over a sorted subquery PostgreSQL has one variance of floats, and ours is another: 0.12037037037037038 for its 0.12037037037037035. Its test had become a tolerance in [769](769-rare-queries.md). A dozen other rare differences were known, and written down nowhere. One is new with [760](760-portal-saw-later-writes.md): a simple query does not close the unnamed portal, and so a write runs it.
And of 55 numeric expressions read over Flight, none lost a digit, but some that are not far-fetched got the 22003 of [642](642-averages-arrived-as-text.md): an average of microseconds since 1970, and `0.15 * (price / sum(price) OVER ())` over 20,000 rows.

**Cause.** Each has its own. For Flight, no decimal of 38 digits holds all quotients, and text, which would, is silently concatenated by pandas.

**Fix.** None. They are in the README's known issues. The order of a sorted subquery under `GROUP BY`, `PARTITION BY` or `DISTINCT ON` on the catalog is not: PostgreSQL 15 did not keep it either when we tried.

**Test.** `tests/known_oddities.rs`, whose expected values are those of PostgreSQL 15, and `test_very_large_and_very_small_quotients_arrive` in `tests/clients/test_adbc.py`. Both are expected to fail.

**Cost.** None.
