# A voter's file never shrank

**Who found it.** An independent test of history.

**How it showed.** After a burst of updates and a purge, the file kept its 300 MB, and writes went on failing with 53100.

**Cause.** redb cuts off only a free end of its file, and some page in use always lay near the end.

**Fix.** A voter compacts the file once half of it is free, if it is idle or the disk is short (`shrinking.rs`). Its syncs are not deferred meanwhile.

**Test.** `the_file_shrinks_to_its_rows_and_goes_on_taking_checkpoints`, `clones_and_past_states_copy_no_inlined_rows_and_the_voters_give_their_room_back`.

**Cost.** That voter applies nothing while it moves its pages. On a disk with room those are at most 64 MiB. The pause was not measured.
