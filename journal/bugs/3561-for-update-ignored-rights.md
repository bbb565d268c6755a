# FOR UPDATE ignored rights, and could not precede LIMIT

**Found by** an independent test of sessions.

**How it showed.** A worker took a task that its policy did not let it change. `FOR UPDATE LIMIT 1` was a syntax error.

**Cause.** The clause only set a flag, and the parser library knows one order.

**Fix.** The items that it covers take `UPDATE` and its policies, also through subqueries and views. The tokens are reordered.

**Test.** `locking_clauses.slt`.

**Cost.** Readers without `UPDATE` get 42501, as in PostgreSQL.
