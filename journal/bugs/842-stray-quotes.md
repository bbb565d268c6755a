# Stray quotes that swallowed rows

**How it showed.** A file of three rows had `12" pipe` in the first and `5" nail` in the last. It was loaded as one row.

**Cause.** As in PostgreSQL's `COPY`, a quote may open anywhere in a field, and it runs over line ends.

**Fix.** `load` refuses a quote that encloses a line end unless it is around a whole field. `COPY` still does as PostgreSQL does.

**Test.** `whole_loads::what_would_lose_or_double_rows_is_refused`, and `only_quotes_around_a_whole_field_may_join_lines` in `loader`.

**Cost.** Each line is searched once more for a line end. That was not measured.
