# A bookmark's reader missed the rows of a restored or a swapped table

**Found by** an independent test of storage, which also suspected the swap.

**How it showed.** With a bookmark that was set during a restore, `shardline.added_rows` left out the rows that had been staged before it. After `t` was swapped with a rebuilt table by two renames, it gave only the rebuilt table's changes.

**Cause.** It asked whether the bookmark's version had a table with this id. A hidden table has one, and so has a table under another name. But a reader knows only the name.

**Fix.** Both are 55000, which tells the reader to take the whole table. A plain rename to a name that was free still works.

**Test.** `changes::a_reader_is_told_if_its_table_was_swapped_or_published_after_the_bookmark`.

**Cost.** A few lookups in the catalog.
