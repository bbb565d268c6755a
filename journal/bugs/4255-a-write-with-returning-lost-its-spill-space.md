# A write with RETURNING failed when its spill space was taken back

**Found by** a review of the retry loop, as the sibling of [3755](3755-a-move-failed-when-its-spill-space-was-taken.md).

**Symptom.** `DELETE .. RETURNING *` got 53100 when a favoured user's query took the spill space, where a plain write starts again.

**Cause.** The rows of a write's steps wait in spill space, and only chains of writes were started again from the beginning. If the write had read all rows by then, nobody noticed the loss before the client read the answer.

**Fix.** A write whose steps read a table runs as a chain of one part. It tries its answer before it ends.

**Test.** `a_write_that_returns_its_rows_starts_again_if_its_spill_space_is_taken_back`.

**Cost.** A copy of the plan and of the transaction's list of segments for each such write. Rows that are taken while the client reads them still give 53100, as a cursor's do.
