# A sweep failed on a file that was gone

**Found by** CI on a busy machine, once: `sweeps_without_a_rest_delete_no_listed_file_while_shards_are_split_moved_and_compacted` got "No such file or directory" from a sweep.

**Cause**, from reading. The test sweeps beside the node's own upkeep. Both had listed one needless file, and the slower could not delete it. In use, only a file that something else deletes would do that, and cost a line in the log.

**Fix.** A needless file that is gone is no error. The test is unchanged.
