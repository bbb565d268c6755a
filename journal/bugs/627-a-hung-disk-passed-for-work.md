# The wait for a hung disk passed for work

**How it showed.** On a very busy machine, with the disks of three of five voters frozen, three writes got their errors after 36 to 38 seconds.

**Cause.** From reading: the hang is noticed after up to 18.5 seconds of the node's own ticks, which load stretches. An attempt that fails after 20 counts as work, and earned 16 more.

**Fix.** If the node that failed it has a disk that has hung for 16 seconds, those count as lost. That leaves 4, or 8 for replicas that have not been tried.

**Test.** The coordinator's `the_wait_for_a_disk_that_has_hung_for_long_was_no_progress`. The fault was not repeated on real nodes, so it is not known whether this was the only cause.

**Cost.** A long statement that meets such a disk has 8 seconds for its retries, where it had 16.
