# Five rare queries differed from PostgreSQL

**How it showed.** A series inside `CASE`, `coalesce` or a condition was answered. `grouping('x'::text)` missed the key `'x'`. `current_role` could mean a column. `((a){1,1}?)a*` was lazy. A variance of floats had other last digits.

**Cause.** Nothing checked a series' place, the untyped key was not taken for a text, and a column was tried before the call. For the pattern, PostgreSQL 15 departs from its manual.

**Fix.** The first three now give PostgreSQL's error or answer, and the pattern is refused (0A000). The variance is still open ([646](646-differences-that-had-no-test.md)). Over unsorted rows PostgreSQL has no one answer. For 1, 1/2 and 1/3 it gives 0.12037037037037035, and for the same rows backwards 0.12037037037037039, where 13/108 is 0.12037037037037036. Its formula over sorted rows was not tried, since it would give up the accuracy of ours.

**Test.** `tests/sql/oddities.slt`. It has the two variances under `onlyif postgres`.

**Cost.** The refusals, which include a series with `IN` and anything but several constants.
