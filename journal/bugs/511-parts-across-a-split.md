# Parts across a split

**How it showed.** `COPY t TO STDOUT (PART '1/2')` and `'2/2'` missed a sixth of the rows and doubled as many, when a split fell between them.

**Cause.** Shards were dealt out by their position in each statement's own shard map.

**Fix.** A part is one of so many equal ranges of the key hash. It reads the shards that the range touches, and filters their rows.

**Test.** `whole_loads::the_parts_of_a_table_add_up_across_a_split`.

**Cost.** The key is read and hashed, a shard at a boundary is read by both parts, and a part's shards are neighbours and not spread evenly. This was not
measured. Plans can name one more function, `key_range`, which changes the `wire` format.
