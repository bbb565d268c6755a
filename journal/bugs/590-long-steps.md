# Long steps between two checks

**How it showed.** Statements with very large plans passed the budget now and then, at 136 of 128 MiB. Their seeds did not fail again.

**Cause.** A thread that finds no room at the ceiling still runs to its next check, and only 12% of the budget is left for that. A longer step breaks the budget only if it happens to begin there.
So we had the allocator report every long step (`SHARDLINE_TRACE_STEPS`), and found these beside [entry 585](585-a-sketch-for-every-key.md):

| MiB in one step | Where | Now |
|---|---|---|
| about 140 | The binder wrote out a `ROLLUP` of 4,000 keys as 4,001 sets. | It polls for each set. |
| 81 | A spilling join gathered batches by their bytes, and rows of no columns have none. | Rows count too. |
| 24 | An answer of 1,600 columns was cut into pieces of one row. | Adding to a spool is a check. |
| 15 to 27 | The tokenizer, and the parser on lists of `*`. | Both poll. |

**Fix.** As the table says. A step on a batch also asks for 16 bytes a row and 1 KiB a column, and a frame counts a row as at least four bytes, since two million booleans needed 32 MB of positions.
Nested calls of functions check as they return too, which is when they work.

**Test.** `hostile::widths::no_step_between_two_checks_is_longer_than_the_room_above_a_small_node_s_ceiling` looks at the steps and not at the peak, so it needs no luck. The frames of booleans and the nested calls have no test of their own.

**Cost.** A comparison for every 256 KiB that a thread allocates.

**What is left.** The budget still depends on such checks. The trace finds a missing one on the first statement that reaches it.
