# Parquet as its writer meant it

**Spark's calendar.** In its legacy mode Spark counts early days in the Julian calendar, and marks the footer. Its 0001-01-01 was loaded as 0001-12-30 BC. Dates are now rebased if the file has the mark,
or comes from a Spark older than 3.0 (3.1 for INT96). The difference depends only on the Julian century, so it is a formula and no table.

Timestamps are rebased on the writer's wall clock, and before 1900 Java's old classes have other offsets than the time zone database. In UTC that does not matter. For other zones the options were to
imitate those offsets, with no Spark at hand to check against, or to refuse. An error of a few minutes would go unnoticed, so such values are refused, with the setting that avoids them.

**INT96 without Arrow's schema** was suspected, and was wrong: it was read as zoneless, so `--time-zone Asia/Tokyo` moved Spark's instants by nine hours. The type does not say what it means.

| Option | What it gets wrong |
|---|---|
| Always zoneless, as before | Spark's instants |
| Always an instant | The clock readings that pyarrow writes |
| **By the writer**: parquet-mr's and Spark's are instants. Others are zoneless, and refused where a zone would move them | Chosen. In UTC the digits are the same either way |

The library drops INT96's nanoseconds when asked for microseconds, and wraps the year 9999 when asked for nanoseconds. Reading the column both ways shows whether anything was dropped.
That reads it three times in all, which was not timed. Spark's files are spared, since it has only microseconds.

**Enums** come from the library as bytes, and SQL's cast made `\x50414944` of `PAID`. They are now text. So are unmarked bytes that go into a text column, or else the load fails.

**Tests** are in `tests/clients/test_files.py`. Their files are written by pyarrow with the other writers' marks, and not by those writers.
