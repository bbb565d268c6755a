# A ready replica lacked the files of older snapshots

**Found by** an independent test of the core.

**Symptom.** Three nodes came back with empty disks in turn, each once the cluster called itself whole. An open transaction and a bookmark then failed with XX001.

**Cause.** A replica was complete with the files of the latest version. Those of older snapshots came with a pass that runs every 20 seconds.

**Fix.** It fetches those of its shard before it says that it is complete. One that cannot be fetched does not hold it up, since the latest rows need their third replica more.

**Test.** `a_replica_that_is_ready_has_the_files_of_an_open_transaction` in the simulation.

**Cost.** A move or a drain ends later, by the time for files that it used to copy afterwards.
