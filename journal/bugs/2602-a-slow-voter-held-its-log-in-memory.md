# A slow voter held its log in memory

**Seen.** One voter of three had syncs of 0.2 seconds. Under 150 commits a second it passed its budget of 64 MiB, and INSERTs through other nodes failed with 53200.

**Cause.** Applying and appending took turns at the database's one writer: 16 entries for the first, and 256 KiB for the second. So the follower acknowledged far more than it applied.
We hand committed entries to openraft as a stream, 256 KiB at a time, but the library collects the whole stream before it applies any of it.

**Fix.** Applying no longer waits for a sync ([2600](../2600-a-file-for-the-log.md)). It can still be slower than the log for other reasons. So a follower now takes no entries while 2 MiB of committed ones wait to be applied. Heartbeats pass.
Only committed entries count, since the others may need this very answer to be committed.

In the same run the three nodes now held 41, 33 and 40 MiB, the slow one last, and none of 14,487 INSERTs failed. The two changes were not measured apart.

**Not done.** Applying by bytes instead of 16 entries at a time would have gained only while each turn waited for a sync.

**Test.** `a_voter_takes_no_more_entries_while_it_has_megabytes_to_apply`.
