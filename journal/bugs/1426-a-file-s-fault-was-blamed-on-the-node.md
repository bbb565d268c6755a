# A file's fault was blamed on the node

**Seen.** A load whose file had changed failed with "shard 3 has no reachable replica", in one run of three of `lake::a_second_attempt_reads_the_same_files_or_fails`. A query on a damaged gzip page was tried again for 20 seconds.

**Cause.** Errors of outside files had the state 58030. The executor takes that for a fault of the node's own disk, so each attempt avoided one more sound node. The test had passed when the last error happened to be the file's.

**Fix.** They have a state of their own, 58S01, which blames nobody. `test_an_object_that_changes_during_a_load_fails_it` now also requires a single attempt. For the same reason, a node that is late for a stage with files is not reported.
