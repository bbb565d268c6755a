# A whole row kept the columns of an earlier day

**Found by** an independent test of definitions.

**How it showed.** A view of `to_jsonb(t)` had its old keys after ADD COLUMN and RENAME COLUMN. Aliases of a table's columns became keys too.

**Cause.** The row was made from the names that the text can use.

**Fix.** An item of FROM keeps its `row` apart from those. `pg_get_viewdef` put a subquery in the place of a changed table, whose row would be the old one. In a view with a whole row it lists aliases instead, and writes out each `*`.

**Test.** `browsing::a_whole_row_in_a_view_follows_its_table_and_so_does_the_view_s_definition` and `json.slt`.
