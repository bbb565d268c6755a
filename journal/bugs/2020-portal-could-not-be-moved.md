# A portal could not be moved, and a seed could not be a parameter

**Found by** an independent test of clients.

**How it showed.** asyncpg's `forward` gave 34000. `REPEATABLE ($1)` gave 22P02.

**Cause.** MOVE and CLOSE looked only among declared cursors. The seed was read from its text.

**Fix.** They find portals too, and FETCH of one is 0A000. The seed is bound as an expression.

**Test.** `test_a_cursor_skips_rows_and_a_seed_may_be_a_parameter`.
