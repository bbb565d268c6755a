# Two lost nodes stopped writes to other tables

**How it showed.** While two lost nodes had the only copies of one write, an INSERT into another table failed with 58000.

**Cause.** New replicas could not become complete without that segment, so the shard had one working replica.

**Fix.** A segment that only lost nodes have no longer keeps a replica from being complete. Those nodes stay as stand-ins, so their return brings it back.

**Test.** `state::tests::copies::a_segment_that_only_lost_nodes_have_keeps_their_files_and_holds_up_no_other_table`, in `catalog`.

**Cost.** None.
