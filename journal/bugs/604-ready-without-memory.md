# Ready, with no memory for a statement

**How it showed.** A node that rested above 80% of its budget let no statement in, and `/ready` said 200. [Entries 581](581-idle-threads-kept-memory.md) and [582](582-more-threads-than-memory.md) removed the two known ways to get there.

**Cause.** Readiness asked only for a snapshot.

**Fix.** It also waits, for the same five seconds, for the very condition that admits a small statement. So whatever holds the memory, a node either admits or is not ready.

**Test.** `scarcity::an_idle_node_that_has_no_memory_for_a_statement_is_not_ready`, which failed before.

**Cost.** A busy node that stays above 80% for five seconds is not ready either. Its new statements wait for as long.
