# An uncorrelated sample was drawn for each outer row

**Found by** an independent test of queries against PostgreSQL.

**How it showed.** "The orders of five random customers", written with `EXISTS`, gave a tenth of the orders of all customers.

**Cause.** Unnesting took every volatile call in a subquery to depend on the outer row.

**Fix.** A `TABLESAMPLE`, an uncorrelated subquery in an expression, and the uncorrelated `FROM` items of an `EXISTS` become shared results. Within a recursive term they move before the recursion. Other `FROM` items are still drawn for each outer row: people write `(SELECT .. FROM (.. ORDER BY random()) q WHERE o.id = o.id LIMIT 1)` to get just that.

**Test.** `evaluated_once.slt`.

**Cost.** None.
