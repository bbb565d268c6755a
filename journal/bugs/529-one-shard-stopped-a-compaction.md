# One shard stopped the compaction of a whole table

**How it showed.** By reading: with one file lost on all replicas, none of the table's other shards on that node was compacted, so their segments piled up.

**Cause.** A round gave up at its first error, and with it the jobs that had succeeded.

**Fix.** A job that fails is left out of the commit, and the others go on.

**Test.** `compaction::a_shard_that_has_lost_a_file_does_not_keep_the_others_from_being_compacted`.

**Cost.** None.
