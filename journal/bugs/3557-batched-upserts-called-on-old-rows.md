# Upserts in a batch called a function on old rows

**Found by** an independent test of sessions.

**How it showed.** `DO UPDATE SET revision = next_revision()` gave a whole `executemany` one revision.

**Cause.** Only the text was searched for subqueries.

**Fix.** The binder refuses a batch that calls any function with a query, and the statements then run one by one.

**Test.** `equalities`.

**Cost.** Such batches are as slow as single statements.
