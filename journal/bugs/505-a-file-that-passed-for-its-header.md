# A file that passed for its header

**How it showed.** `COPY .. (HEADER)` of a file whose lines end in a carriage return loaded no row, and succeeded.

**Cause.** Only a line feed ends a line, so the whole file was the header, which was dropped unread. A quote that the header never closed did the same.

**Fix.** The header is split into fields like any line, which refuses both (22P04).

**Test.** `rows_cannot_pass_for_a_part_of_the_header` in `formats`.

**Cost.** None. PostgreSQL loads such a file; we refuse it, as we did without `HEADER`.
