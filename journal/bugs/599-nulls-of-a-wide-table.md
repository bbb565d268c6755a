# The NULLs of a wide table

**How it showed.** `INSERT INTO w (x)` and `COPY w (x)` got 53200 at once on an idle node of 128 MiB, if the table had 1,500 other columns of `text` or `uuid`. So did any query that computed so many.

**Cause.** A `Map` measured what it had made by the values alone, in which NULL texts, uuids and booleans count as nothing. So it made 8,192 rows of every column: 200 MB for uuids.

**Fix.** It takes no more rows at a time than fit a batch at the least width of the types that it adds.

**Test.** `hostile::widths::few_columns_can_be_written_to_a_wide_table_of_any_type`, which got 53200 before.

**Cost.** Such a `Map` makes smaller batches. The time was not measured.
