# A first row of values was taken for the header

**Found by.** An independent test of loads.

**How it showed.** `load --create` of a CSV without a header lost its first row, and named the columns `1001` and `2024-01-15`. The status was 0.

**Cause.** The first line was the header unless it looked like a title. Nothing asked whether it looked like a row.

**Fix.** Where the file gives the columns, a first line with a number, a time, a truth value or a NULL is refused, and the message names `--no-header` and the new `--header` (`files/src/csv/headless.rs`). It passes if one of its words stands above a column of typed values, or if its numbers are consecutive years above other figures. Our own mark does not excuse a file, since an export may have no header.

**Test.** `a_first_line_with_values_is_a_header_only_if_something_shows_it` in [csv/tests.rs](../../crates/files/src/csv/tests.rs).

**Not chosen.** Taking such a line for a row, as DuckDB does, would load `0,1,2`, the default header of pandas, as data. `--skip 0` could have confirmed the header, but then a title above a file without a header would still lose a row.

**Open.** A first row of nothing but words, above columns of words, is the same bytes as a header.
