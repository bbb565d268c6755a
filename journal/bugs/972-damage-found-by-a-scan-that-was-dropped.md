# Damage was forgotten if its scan was dropped

**How it showed.** A query on a node that was cut off found a flipped bit, and got 58000. The file was still damaged 45 seconds after the cut's end, and `shardline.replication` was empty.

**Found by** an independent tester of [970](970-damage-that-was-forgotten.md).

**Cause.** That fix acts when the fetch fails. With silent peers, or after a cancel, the attempt ends first and drops the fetch.

**Fix.** A fetch that is dropped starts the same check in the background.

**Test.** `the_catalog_hears_of_damage_that_a_scan_finds_before_it_is_dropped` in `shards`.

**Cost.** Such a file is read once more. No format changed.
