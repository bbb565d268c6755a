# Packed groups needed the disk, although they fitted into memory

**How it showed.** With the change of [690](690-millions-of-values-were-freed-one-by-one.md), eight `min` and `max` of short texts in 600,000 groups failed on a node of 3 GiB with `--spill 8MiB`, for want of spill space.
The build before it answered. With enough spill space the answers were right, but three million rows took 12 s where they had taken 4, in one run of each on a busy machine.

**Cause.** A table was packed and begun anew at four million values, however much memory was free, and after that the last table always went to disk. Worse, where more keys than
one such table holds keep coming back, no table reduces its rows. The room that the aggregation needs then grows with its rows, and not with its groups.

**Fix.** The packing is undone. A query that fails is worse than a thread that is busy for two seconds after a cancel, so [609](609-a-large-statement-stops-late.md) is open as before.
A real fix must keep the values in large blocks while their groups stay in the table.

**Test.** `stops::millions_of_short_strings_that_fit_into_memory_need_no_disk`.
