# Sums of tiny numerics took a node past its budget

**How it showed.** `SELECT i, sum(n) FROM t GROUP BY i`, where each of 20,000 rows held `1e-16383`, took a node of 64 MiB with one thread to 72 MiB, and then failed with 53200. At 128 MiB it failed too.

**Cause.** While it is summed, such a value is the digit 1 and a scale, and was counted as 16 bytes. Written out it takes 8 KB. So thousands of groups went into one batch, whose buffer doubled in one step by more than the slack above the ceiling. By reading, a batch of short terms could also make each of hundreds of sums kilobytes longer between two checks.

**Fix.** A sum counts with all of its places (`Long::heap_bytes`), and each term of a sum or a variance is preceded by a check.

**Test.** `widths::sums_of_numerics_that_are_mostly_leading_zeros_are_counted_at_their_full_length`.

**Cost.** One check for each term. It was not timed.

**What held.** About 130 other statements on nodes of 64 MiB: windows, joins, sorts, casts, powers and logarithms of the longest numerics; COPY, parameters and Flight ingests of short texts that stand for long values; and patterns whose groups take long to locate. None ended a node, passed its budget or ran on after its timeout. Sliding sums and variances beside one very long term can get 53200 there.
