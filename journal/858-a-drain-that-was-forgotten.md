# A drain is forgotten after a start without the disk

This has been mended since: see [1021](1021-a-drain-is-recorded-for-good.md).

**How it showed.** A draining node and the leader were killed. The node ran for a second on an empty directory, and then on its own. It came back `up`, and got a vote and 16 replicas. No row was lost, and no write failed.

**Found by** an independent tester of [907](907-a-late-join-and-a-running-node.md).

**Cause.** A join makes every member at its address `Superseded`, whatever its state was, and a superseded member that returns is active. That was always so after a restart. Since 907 it also happens to a node that is already running
when the join commits. Before, that node stayed `replaced`, and so could fail every write, which was worse.

**Not fixed, and no fix was built.** To remember the drain takes a new state, and so a new format of the catalog. To leave a draining member as it is would count copies on a disk that has most likely been wiped.

**Test.** `a_drain_outlasts_a_start_without_the_disk` in `catalog`, which is expected to fail.
