# The sweep overtook other upkeep, which then reported damage

**How it showed.** A cluster that grew with no fault logged nine times that "a segment is missing or damaged". Its answers were right.

**Cause.** A split leaves files that only older snapshots read. `mend_replaced` takes the GC watermark once, and then goes through those files. If the sweep raises the watermark and deletes them meanwhile,
the pass finds the rest missing. It asks the two other holders for each, and has them check their own copies, which are gone too. So each file gives three warnings, and nine would be three files.
The scrub and a release also read from lists that can be that old.

We grew a cluster from 4 nodes to 8, on a busy machine, once for each row:

| Build | Tables | Options | Warnings |
|---|---|---|---|
| b0da9c4 | 300 | none | 0 |
| b0da9c4 | 300 | `--scrub-every 5` | 0 |
| b0da9c4 | 40 | `--scrub-every 5 --move-rate 32KiB`, which makes a pass slow | 1,035, of which 345 were the fetcher's |
| with the fix | 40 | the same | 0 |

We had guessed that many files would make a pass long enough. They did not.

**Was a live file deleted?** We found none. Each run ended with right sums, an empty `shardline.replication` and exactly three files for each segment. The race cannot cause it either: the sweep decides from the catalog alone,
`mend_replaced` only adds files, and the catalog passes over the loss of a segment that has been removed.

**Fix.** A node that finds a file bad asks its copy of the catalog *afterwards* whether the file is still needed. The sweep records what it has decided before it deletes, so no lock is needed, and it works for a check
that another node asks for too. A lock between the two tasks would have mended only `mend_replaced`, and held up the sweep for a whole pass.

**Tests.** In [damage.rs](../../crates/shards/src/tests/damage.rs), `upkeep_that_the_sweep_overtakes_takes_no_collected_file_for_lost` saw 18 requests for collected files before.
`sweeps_without_a_rest_delete_no_listed_file_while_shards_are_split_moved_and_compacted` passes with and without the fix.
