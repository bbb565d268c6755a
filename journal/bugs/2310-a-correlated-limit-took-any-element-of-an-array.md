# A correlated LIMIT took any element of an array

**Found by** an independent test of queries against PostgreSQL.

**How it showed.** `(SELECT e FROM jsonb_array_elements(a) e LIMIT 1)` gave a later element for about 60 of 300,000 rows.

**Cause.** A LIMIT ignored the order of a list, so that it could stop early. A correlated one is a ranking, whose rows come in any order once they span batches.

**Fix.** A correlated LIMIT sorts by all of its input's order. At first it also took the placeholder of a `nextval` for an outer column, and so sorted an endless series.

**Test.** `subquery_order.slt`.

**Cost.** The ranking has more keys.
