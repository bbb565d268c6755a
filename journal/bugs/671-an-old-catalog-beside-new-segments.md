# An old catalog beside new segments

**How it showed.** In the simulation, only `catalog/` was put back to an earlier copy, on a cluster of one and on all of three nodes. They started without a word, and denied a table whose files they still had. By reading, the sweep deletes those once new writes have used their numbers.

**Cause.** The memo, which notices lost commits, is in that folder and went back with it.

**Fix.** A copy of it is kept among the segments, and the later of the two counts. To remove `catalog/memo` still gives the commits up, since the copy is read only beside it.

**Test.** `simulation`: `a_node_whose_catalog_folder_alone_is_old_stops_until_the_commits_are_given_up`, which fails without the fix.

**Cost.** A new file, `shards/memo`, with one more unsynced write a second at most. Like the memo, it can miss the last second, or more after a loss of power.
