# A dump left a parent short of rows

**Found by** an independent check of the promises.

**How it showed.** One year of a dump's table was partitioned again, so its `ATTACH` was refused. psql went on, and every later query of the parent succeeded without that year.

**Cause.** A refusal left no trace.

**Fix.** If an `ATTACH` fails in a session that is loading a dump, the parent records the name (`Properties::missing_partitions`). Reading it then fails with 55000, until it gets a partition of that name or the name is detached.
A dump is known by `check_function_bodies = off`, which each one sets. Anywhere else, a failed `ATTACH` changes nothing. It needs cluster version 4.

**Not chosen.** Supporting partitions of partitions would have mended only this reason for a refusal. Hash partitions, foreign tables and a partition's own constraints are others.

**Test.** `a_parent_cannot_be_read_while_it_lacks_a_partition_of_its_dump`.
