# A sync that hung on one file

**How it showed.** While the probe's syncs worked, one that hung on a segment was not noticed. A write waited 30 seconds for that replica, and on a cluster of one without end.

**Cause.** Syncs were left out of the calls that a node watches, since a busy disk can take long for one ([726](726-three-stalls-that-are-left.md)). Nor was any call on the voter's file watched.

**Fix.** A probe waits for the oldest of these calls. Meanwhile it syncs a new file twice a second, which waits for the file system's journal as a segment does.
The call is reported once it is four seconds old and four of those have passed it, so a disk that stands still as a whole is not. After 16 seconds the node turns work away in any case.
On real nodes at a load of 300, a write on a lone node got 58000 after 17 seconds. On three, one ended after 10.4 seconds beside a replica's hung sync, and after 12.0 beside the leader's.

**Test.** `hung_files::a_write_whose_own_sync_hangs_gets_an_error`, which also wants 40003 for a commit whose record hangs, and `a_node_on_which_one_sync_hangs_is_found_unwell_and_left_out`.

**Cost.** A lock for each such call, and a new resource in a node's vitals on the wire. A disk that needs 16 seconds for its oldest sync now fails statements that it would have finished. If the journal hangs and new files can still be made, it takes those 16 seconds too.
