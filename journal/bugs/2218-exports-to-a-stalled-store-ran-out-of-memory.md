# Exports to a stalled store ran out of memory

**Found by.** An independent test of S3.

**How it showed.** While S3 held its answers back for 50 seconds, some of twenty exports got 53200.

**Cause.** To rule out a deadlock, one waiter goes on without a turn for each five seconds in which the line stands still. A stalled store looked the same.

**Fix.** None goes on while those that wait for a store hold twice the line's memory. One folder that hangs thus still holds up nobody for long, but three exports into it do on a small node, until they are canceled.

**Test.** `no_waiter_leaves_a_line_that_waits_for_a_store` in `crates/files/src/room.rs`.
