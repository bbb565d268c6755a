# A drain gave up a sound copy that the catalog had written off

**How it showed.** By reading, and then in a test. The last sound file of a segment was on a node that was being drained. The catalog had been told that it was lost,
as it is after one failed read. The drain dropped the replica, and the sweep would have deleted the file.

**Cause.** The check before a drop (540) went by the catalog's holders, and never asked the node that leaves.

**Fix.** That node, if it is up, first reads the files for which it is not listed. It lists those that are sound, so they are copied like any other.
It also stays while it has a file that cannot be read, of a segment that no node holds. A file that is missing, or is read and found damaged, does not hold up a drain.

**Test.** `tests::copies::a_drain_keeps_the_last_copy_while_it_cannot_be_read_and_lists_it_once_it_can`, in `shards`.

**Cost.** One more request before each drop, and one attempt to open a file for each segment that the stand-in does not hold.
A drain past such an unreadable file ends only when the table is dropped or the file is removed. [Entry 558](558-a-drain-of-a-node-that-is-down.md) has the node that is down.
