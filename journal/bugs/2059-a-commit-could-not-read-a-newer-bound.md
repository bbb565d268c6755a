# A commit could not read a newer bound

**Found by** an independent test of the fix of bug 2053, which had caused it.

**How it showed.** A reload's commit failed with 22P02, after another session had added a label to the key's enum type and reloaded a partition for it.

**Cause.** The commit compared its rows with the other's bound, and read that by the type of its own snapshot.

**Fix.** It takes its own definition of the type or the latest, whichever has more labels.

**Test.** `a_reload_commits_beside_that_of_a_partition_for_a_newer_label`.
