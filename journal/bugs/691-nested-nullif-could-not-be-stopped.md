# Nested nullif in CREATE TABLE AS could not be stopped

**How it showed.** `CREATE TABLE z AS SELECT nullif(nullif(..(+n, 1).., 1)`, 45 deep over a `numeric(10, 2)`, kept a session thread busy and ignored its `statement_timeout`. It had not ended six seconds after that.

**Cause.** To see whether the new column has a declared scale, each level tried up to three candidates for its first argument, so the time was exponential in the depth. That recursion never polled.

**Fix.** Only the first candidate of the right type is tried, which is the argument (`sql/src/bind/stored_types.rs`). This recursion and the one for `USING` now poll.

**Test.** `depth::a_table_is_made_from_deeply_nested_choices_among_numerics`.

**Cost.** Nothing that we know of.
