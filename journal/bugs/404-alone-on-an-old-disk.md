# A first node, alone on an old disk

**How it showed.** The first node returned, cut off, on a disk from before the others joined. It served old rows and confirmed writes.

**Cause.** A disk that named one voter listened for 1.5 seconds and then led. Two or three voters on disks from a smaller cluster did the same together.

**Fix.** With fewer than five voters and no recovered witness, the voter with the longest log also waits for every `--join` address and active member, and for the testimony of any later voter that they name. An empty node answers that it has yet to join, so the usual first start works. Drained nodes and clones that were turned away are not waited for.

**Test.** `simulation`: `a_first_node_on_a_disk_from_when_it_was_alone_waits_for_the_peers_that_it_was_told_of`, `voters_on_disks_from_a_smaller_cluster_wait_for_the_peers_that_they_were_told_of`.

**Cost.** A restart of a whole cluster of up to four voters waits for a `--join` address at which nobody answers, until `shardline gone` names it. The identity has a new field. A first node that is given no `--join` still cannot know of the others.
