# A view of many tables stopped every backup

**How it showed.** A `UNION ALL` view of 365 daily tables of 40 columns, in a schema other than `public`, made `backup` fail with 54001. So did a long view whose table had got a column. A view near its node's limit on statements could be saved and then not restored.

**Cause.** A backup lists a source's columns in `SOURCES` once the view's text no longer finds it as it is. That list was parsed with the query, under one limit of 256 KiB, and was charged 1,000 bytes a token. `CREATE VIEW` checked the statement without it.

**Fix.** `CREATE VIEW` is parsed in parts: its name, each source, and its query. None can outgrow the limit, and a source is charged for its names only. A table or view is refused when it is made or altered if its statement could not be restored on that node. For a view, that is the longest statement that any later change can give it. A restore skips this check, since older builds accepted more.

**Test.** In `restores`: `a_view_of_hundreds_of_tables_is_restored`, `a_view_that_has_outgrown_its_statement_is_restored`, `the_largest_view_that_a_node_accepts_..` and `a_table_whose_statement_would_be_too_long_is_refused`.

**Cost.** A view's sources now count towards the memory that its statement may take: 16 bytes for each byte of their columns' names, and 5 KB each. An older build cannot restore a backup with such a long statement.
