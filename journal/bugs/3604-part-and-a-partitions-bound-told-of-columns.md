# PART and a partition's bound told of columns that were not granted

**Found by** an independent test of rights.

**How it showed.** Thirty copies with `PART` gave the hash of a row's distribution key, and so its value. `UPDATE partition .. RETURNING name` listed the rows within a bound.

**Cause.** Only a column that the text names got a need. These two are added by the engine.

**Fix.** `PART` needs `SELECT` on the key, unless the query gives it. `UPDATE`, `DELETE`, `MERGE` and `TRUNCATE` of a partition need it on the partition or on the key. `TRUNCATE` leaked too, to whoever rolls it back. A column that a role may not read used to be NULL, so a forgotten need gave a wrong answer; now it raises 42501 if it is ever computed. Queries get present, past and changed rows through one function, `open`. Writes and clones still have their own ways.

**Test.** `rights::columns::a_part_takes_select_on_the_distribution_key` and `changing_the_rows_of_a_partition_takes_select_on_it_or_on_its_key`.

**Cost.** A role that only truncates partitions needs one more grant.
