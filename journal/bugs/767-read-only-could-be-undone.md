# A read-only transaction could be made to write

**How it showed.** `BEGIN READ ONLY; SELECT ..; SET TRANSACTION READ WRITE; DELETE ..` deleted. PostgreSQL refuses the change of mode.

**Cause.** The mode could be set at any time.

**Fix.** After the first statement, or under a savepoint, it is error 25001.

**Test.** `tests/sql/oddities.slt`.

**Cost.** None.
