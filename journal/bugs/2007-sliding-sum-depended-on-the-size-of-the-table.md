# A sliding sum of floats depended on the size of the table

**Found by** a review of the differences that the documents listed.

**How it showed.** Among values of 1e16, a frame gave 122 where PostgreSQL gives 500.

**Cause.** Long frames were added in parts ([1323](../1323-sliding-sums-of-floats.md)), which changes more than the last digits where terms cancel.

**Fix.** Every frame is added in order. Each row is added to all frames that have it, in a loop that is vectorised. The cost is again the rows times the length of the frame.

**Test.** `sliding_floats.slt`.
