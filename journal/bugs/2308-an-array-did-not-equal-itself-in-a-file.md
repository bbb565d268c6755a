# An array did not equal itself in a file

**Found by** an independent test of queries against PostgreSQL.

**How it showed.** `WHERE x = $1` missed a `numeric(6,2)[]` or `char(3)[]` with a trailing zero or space, and `DELETE .. WHERE x <> $1` deleted that row.

**Cause.** A file's bounds are keys, without scales or padding. The constant was cut to its key only if its type had the column's modifier.

**Fix.** It is cut whenever the physical types agree.

**Test.** `arrays.slt`.

**Cost.** None.
