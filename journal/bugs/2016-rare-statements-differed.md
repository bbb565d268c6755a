# Eight rare statements differed from PostgreSQL

**Found by** a review of the differences that the documents listed.

**How it showed.** `EXECUTE` took `true` for an integer. `DISTINCT ON` took two calls of `random()` for one, `HAVING` could not repeat a key with a subquery, and two collations did not clash. An unnamed statement outlived a simple query, and a portal its own COMMIT. A string of statements could not declare a cursor, and `UTC+3` was shown under another name.

**Cause.** Each had been listed in place of a fix.

**Fix.** Each does what PostgreSQL does. The new refusals spare stored views and constraints.

**Test.** `known_oddities.rs`.

The last digits of a variance of floats still differ. PostgreSQL's formula depends on the order of the rows and can lose all digits, and its partial state is not the one that nodes of the last release exchange.
