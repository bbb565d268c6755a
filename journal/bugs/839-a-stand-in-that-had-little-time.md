# A stand-in that had little time was taken for stalled

**How it showed.** By reading [830](830-one-limit-for-all-stand-ins.md). The stand-in on which a write's limit ended counted as stalled for a minute, although it may have had only a moment of that limit.

**Cause.** A stalled node gets no try for 5 seconds, and then tries of only 5 seconds. So a slow but sound node, for which writes used to wait, could cost them their third copy.

**Fix.** Such a node is remembered apart, and is only asked after the other stand-ins. It counts as stalled when it has had its 30 seconds, as before.

**Test.** In `shards`: `a_stand_in_on_which_the_limit_ends_is_asked_last_but_not_taken_for_stalled`.

**Cost.** If that node does hang, one more write that has its majority may wait 30 seconds for it. No format changed.

**A test that could fail by chance.** Since 830, `a_write_whose_majority_finishes_no_copy_goes_to_stand_ins_or_fails` needed a commit and a copy within 7 seconds on the host's disk. It failed when each sync was made to take 1.5 seconds.
Its nodes now keep their files in `/dev/shm`, as those of the simulation do. Its limits, workload and assertions are unchanged.
