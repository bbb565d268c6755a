# EXCLUDE, IGNORE NULLS and DISTINCT in windows

## The problem

A window reads its partition from a tape that may be on disk, with cursors that only move forward. All three features had to
keep that: no frame in memory, and no second look at every row of a frame.

## Choices

| feature | rejected | chosen |
|---|---|---|
| EXCLUDE | Subtracting the excluded rows fails for minimums and floats. Rewriting to two ordinary frames cannot say "the earlier of this end and the start of the peers". | A frame is three pieces: before the hole, the current row, and after it. No end of any piece moves back, so each is an ordinary sliding aggregate, and their results are merged. |
| IGNORE NULLS | Searching from each row is quadratic in a long run of NULLs. | One pass counts the values of each block. A frame becomes a range of those numbers, and the wanted one is looked up. |
| `count(DISTINCT)` | A table of the frame's values has no bound on its memory. Marking first occurrences serves only frames that start with the partition. | Frames that start with the partition mark first occurrences, which serves every aggregate. For the others, a window over each value gives the previous and the next row with it. A row that enters counts if the previous one is outside the frame, and one that leaves is subtracted if the next one is. |

DISTINCT costs one more sort, or two where the frame's start moves or it counts ROWS. The second is a numbering of the rows:
without it, two windows could order peers differently, and the count would belong to no order at all.

`Frame` is frozen on the wire, so the exclusion is part of new variants of `WindowFunction`. `sqlparser` has no node for it, so
it travels in the window's name (`parse/exclusion.rs`).

With EXCLUDE, a sum of floats is the sum of the pieces' sums, and its last digit can differ from PostgreSQL's.
