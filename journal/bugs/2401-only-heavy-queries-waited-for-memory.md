# Only heavy queries waited for memory

**Found by.** It was a known issue, from an independent check of the promises.

**How it showed.** On a node of 128 MiB, six clients sorted rows of a megabyte, two loaded such rows and two ran `ANALYZE`. In 25 seconds, 173 sorts, 22 COPYs and 7 analyses got 53200. With the fix none did.

**Cause.** Only a heavy query went back into the queue to run alone.

**Fix.** Every statement that can start again does so. A short one does only if its plan is small, since it keeps its syntax tree while it waits. A COPY ends its round then, or it would wait for its client with the whole cluster's room.

**Test.** `loads_analyses_and_short_statements_start_again_if_others_hold_the_memory` in [crowds.rs](../../tests/crowds.rs).

**What is left.** A statement whose own session is refused memory, as while it parses a COPY's rows, is stopped for good. So is a COPY that had no room to keep its rows. One COPY in about 130 still failed in such a crowd, for one of these reasons. Spill space is not taken back.

The test demands a new start of only one kind of statement, since chance decides which others run short.
