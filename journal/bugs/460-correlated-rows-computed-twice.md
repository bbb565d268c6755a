# Rows of a correlated subquery were computed twice

**How it showed.** Inside a correlated subquery, a `WITH` query that was read twice disagreed with itself, and a DELETE removed rows that it had to keep.

**Cause.** A plan that reads outer columns has no single result to hold, so each reader computed it again. Only volatile functions were refused, but ties under
a `LIMIT` or a window, `string_agg` and sums of floats also differ between runs. The rows under an inner subquery and its domain were two such readers.

**Fix.** Such a plan becomes a template (`lower/sharing.rs`), and its readers become calls of it. When the subquery is unnested, the template is computed once over the
domain of outer values and held, and each call reads that. A plan that is provably repeatable is still copied. Refusing would have been simpler, but these queries are ordinary.
A subquery that is written out twice under the same guards, as the operand of a `CASE` is, was also computed for each mention. They now share one (`bind/guards.rs`).

**Test.** `tests/sql/evaluated_once.slt`. The fuzzer now writes such queries (`generate/identities.rs`).

**Cost.** A subquery with a template is always unnested through a domain, even if it reads the template once. That is one more join and a held result. Not measured.
