# A state that was still kept lost its files under a reader

**Who found it.** A review of the code suspected it, and an independent test showed it.

**How it showed.** On disks that were over half full, an open transaction got 55000 for a kept state after the shards were split.

**Cause.** Such a node let go of every removed listing of a past state, and a split removes listings too.

**Fix.** It lets go only of those of states that were given up, and only while its disk is really short.

**Test.** `a_state_that_is_kept_keeps_its_files_through_a_split_on_disks_that_are_nearly_full`.

**Cost.** None.
