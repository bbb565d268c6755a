# Long writes starved among short ones

**Found by** independent tests of transactions under load.

**How it showed.** Beside a stream of small writes, three statements failed with 40001: a large `UPDATE` of other rows, an upsert of many keys of which one was busy, and a `TRUNCATE` of a partition that stood alone.

**Cause.** Each try took longer than the gap between two small commits. Only a bulk load of keys could make others wait.

**Fix.** Every commit that deletes rows now has a key claim, so it heeds turns. One that has compared its deletions three times takes one.
A `TRUNCATE` that has been run again for 5 seconds, or a large upsert after 45, takes its turn before its snapshot (`Change::TakeTurn`). A `TRUNCATE` that stands alone is run again as an upsert is. The turns need cluster version 4.

**A wrong first fix.** At first, every try of any upsert took a turn once it had lost for a second. An independent test had 120 clients upsert one key, so one turn followed another, and an `INSERT` of another key waited 15 seconds.
Now small upserts take none, a large one asks only near the end of its minute, and a writer that has been held up for 10 seconds in all ends whichever turn it meets.
With turns after 5 seconds, 16 large upserts that lost only to each other still held an `INSERT` up for 19 seconds, in an unoptimized build.

**Cost.** The short writers wait for one try of the long one, and at most 10 seconds. An upsert that takes longer than that still starves beside a busy key.

**Test.** `long_writes_get_their_turn_among_streams_of_short_ones`. It leaves out the upsert, which takes the same path as the `TRUNCATE`, but 45 seconds.
