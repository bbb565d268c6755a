# The end of a COPY

**How it showed.** 21 odd inputs in four dialects were compared with PostgreSQL 15. A last line `\.` without a line end was dropped, where it is a row of CSV
and an error in text. A `\.` with another line end than the line before dropped all later rows, where it is an error. `\N\` at the very end was `N`, and not NULL.

**Cause.** Any line `\.` was the end marker. A last lone backslash was left out of the value, but not out of the comparison with the text for NULL.

**Fix.** All three now do as PostgreSQL does. Two differences stay, and lose no row. `\.` after data on its line is refused, where PostgreSQL 15 ignores the rest of the
input. Lines may mix LF and CRLF.

**Tests.** `only_a_whole_line_like_the_others_is_the_end_marker` and `a_last_lone_backslash_is_no_part_of_its_field` in `formats`.

**Cost.** None.
