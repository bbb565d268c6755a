# UNDROP left out partitions, owned sequences and foreign keys

**Found by** independent tests of storage. The manual admitted the partitions and the foreign keys.

**How it showed.** A partitioned table came back as a plain one, which took rows outside all bounds. A serial column that was made as `pg_dump` writes it came back without its default, and the next `INSERT` stored NULL as its id.

**Cause.** Partitions are views, and a named sequence is a table of its own. Neither has history.

**Fix.** The state's notes keep them, with each sequence's count. `REASSIGN OWNED` and `DROP OWNED` reach them there. A foreign key comes back if what it references is still there.
A partitioned table that was dropped before the upgrade is refused, with a hint to clone it.

**Tests.** `undrop::a_partitioned_table_comes_back_whole` compares all definitions before and after. `undrop::random`, `clones.slt`.

**Cost.** A new stored object. Each partition gets a new id, which is one round of Raft.
