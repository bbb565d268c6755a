# The number of an attempt wrapped

**How it showed.** `ANALYZE` of 261 tables once failed with "rows came long before their plan".

**Cause.** Each table, and each round of a `COPY`, is an attempt, whose number had eight bits. So two attempts of one statement had the same id.

**Fix.** It has 32 bits.

**Test.** `tests/transactions.rs`: `one_statement_makes_more_attempts_than_a_byte_counts`.

**Cost.** The `wire` format changes.
