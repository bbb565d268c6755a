# A subscription missed the writes to an unlogged partition

**How it showed.** After `SET UNLOGGED` of a partition it went on streaming, and lacked the new rows. That was so in 12 of 16 variants. In the others it took the new file for a `TRUNCATE`.

**Found by** following a lead of [the earlier tests](../3900-where-the-bugs-of-0-10-stand.md).

**Cause.** PostgreSQL sends nothing of an unlogged table. A new file with a new table of large values was taken for a rewrite of columns, and no column had changed.

**Fix.** It stops at a partition that is unlogged and is new or has a new file, and at one that was rewritten while another was not. A partition that was already unlogged at the first copy is left to the admin, as in PostgreSQL.

**Test.** `the_writes_to_an_unlogged_partition_are_not_missed_in_silence`.

**Cost.** `SET ACCESS METHOD` of one partition stops it too. No format changed.
