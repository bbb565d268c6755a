# An oracle that is wrong

**How it showed.** Both tests of random queries failed against PostgreSQL 15.18, and passed against 15.20.

**Cause.** 15.18 gives `abc` for `right('abc', -2147483648)`. The right answer is empty.

**Fix.** `shardline fuzz` asks that question first, and stops with an error that names the version to install. Our answer and the probes are unchanged.

**Test.** `oracles::fuzzed_queries_agree_with_postgres` passes the question with 15.20. The refusal was not run against 15.18.

**Cost.** Nothing that we know of.
