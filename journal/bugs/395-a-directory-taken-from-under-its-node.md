# A directory was taken from under its running node, which went on confirming writes

**How it showed.** On real processes, with a cluster of one. Its directory was renamed and an empty one left in its place, as a lazy unmount does. An `INSERT` was confirmed.
With the directory back and the node restarted, the table had "lost data". The same with `shards` alone. With a copy in the directory's place, the confirmed row was silently missing after the restart.
A unit test showed the sweep deleting files of another directory that had taken the place of its own.

**Cause.** The voter writes to a file that it has open, wherever that has gone. Segments are written by path, and missing folders were made again. So a commit and its files could land
in two places, and the next process finds one of them. Whose segments a directory has was checked only at the start.

**Fix.** A sync counts only if the path still leads to the open file, or for a segment to the directory that was opened. Otherwise it is an error of the disk: the node is unwell, vouches for no
file, and its voter starts again on whatever is at the path. The sweep deletes through the open directory. An identity is never saved over another node's.
A `shards` that was deleted cannot come back, so that one is still made again.

**Tests.** `identity::a_node_whose_directory_is_unmounted_or_replaced_confirms_nothing_that_it_loses` and `identity::a_node_whose_segments_are_moved_away_is_unwell_until_they_are_back`;
`a_sweep_deletes_nothing_from_a_directory_that_has_taken_the_place_of_its_own` in `shards`; `a_directory_that_is_deleted_is_made_again_but_no_other_with_files_is_taken_for_it` in `storage`.
`an_identity_is_not_saved_over_another_nodes` in `catalog`.

**Cost.** Two `stat` calls for each sync of a voter, and four for each segment. Not measured. A node whose whole directory is deleted stays unwell until it is restarted, and so does one on overlayfs whose `shards` was in the lower layer and is deleted.
A copy that is put in place is still an old disk: it lacks what was confirmed between the copying and the exchange.
