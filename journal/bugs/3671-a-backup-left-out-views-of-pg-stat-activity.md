# A backup left out views of pg_stat_activity

**Found by** an independent test of the operator's tools.

**Symptom.** Such views, and all above them, were called broken and not restored, and the backup ended with status 0.

**Cause.** The command binds each definition itself, and leaves to the node only those that read the schema `shardline`.

**Fix.** It leaves this view to the node too. So that no other gap passes for success, it then asks the cluster about each view that it has set aside, and fails if one works there. The backup's files stay.

**Test.** `what_reads_pg_stat_activity_comes_back` in tests/whole_backups.rs. No known view reaches the new failure.

**Cost.** None.
