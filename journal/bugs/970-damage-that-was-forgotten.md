# Damage that a query found, and that was forgotten

**How it showed.** A query found a flipped bit in a file while the two other replicas were down, and failed with 58000. Two minutes after their return the file was still damaged, and
`shardline.replication` showed nothing. The cluster had two copies and counted three, until the daily scrub. The loss of those two gave XX001.

Found by: an independent tester of the promises, in a recorded run with damaged disks and a partition.

**Cause.** A scan told the catalog of its bad file only if the fetch had failed with XX001, and not if a holder was out of reach or the disk was full. And it tried to tell it only once.

**Fix.** After any failed fetch of a file that the catalog counts on, the node checks it as the scrub does, in the background. It repeats that every two seconds until the file is sound, the catalog
has heard, or the replica is no longer this node's. Each file has at most one such task. A node that restarts before the catalog has heard still leaves the file to the next query or the scrub.

**Test.** `the_catalog_hears_of_damage_that_a_scan_finds_while_the_other_holders_do_not_answer` in `shards`. It failed before. No test covers the repeats while the catalog is out of reach.

**Cost.** The file is read once more for each try. Not measured. No format changed.
