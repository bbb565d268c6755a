# A late commit said that its table had lost data

**How it showed.** In one of 2,000 fresh seeds of the simulation (920292 of `random_faults_with_a_clone`), a commit was held back while its node was cut off for longer than a lease. It then failed with XX001,
"table has lost data", which advises a restore. No committed row was lost.

**Found by** a maintainer, with the simulation.

**Cause.** The transaction had been given up, and its uncommitted files collected. The shards had been split meanwhile, so the commit tried to cut those files before it asked the catalog. Statements already tell that from lost data, but commits did not.

**Fix.** A commit that finds a file nowhere asks whether its leases have run out, and then fails with 72000.

**Test.** `a_commit_whose_lease_has_run_out_does_not_say_that_its_table_has_lost_data` in [lost_data.rs](../../crates/simulation/src/lost_data.rs).

**Cost.** One more call to the catalog before such an error. If the catalog cannot be reached then, the error is still XX001. No format changed.
