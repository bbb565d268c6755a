# A backup failed when one message completed two blocks

**How it showed.** `cannot save orders: unexpected EOF in COPY data`, with no fault. No backup was made, so none was wrong.

**Found by** the check of promises and an independent tester, before any release.

**Cause.** The client took at most one block for each message. Those that were left at the end looked like a cut-off row.

**Fix.** It takes every whole block before it reads on.
