# A deposed leader erased its successor's verdicts

**How it showed.** In the simulation, the leader's disk hung during a write, and so did seven others. The new leader found all eight unwell. Yet for two thirds of the time a sound node knew of only one, the old leader. No statement was seen to be answered late.

Found by: a maintainer, with a test that was written for [851](851-many-stalls-are-an-overload.md).

**Cause.** The old leader's Raft waited for its disk, so it never learned of its successor. A leader that hears no majority may still accuse itself, and repeats that every three seconds. Each bulletin replaces the one before.

**Fix.** Such a leader sends nothing while the last bulletin that it has heard names it, and some node that its own would leave out.

**Test.** `a_deposed_leader_whose_disk_hangs_erases_no_verdict_of_its_successor` in [hung_disks.rs](../../crates/simulation/src/hung_disks.rs). All four seeds failed before.

**Cost.** The last bulletin may be its own, from before another node recovered. It then sends none until that has lapsed, so its own verdict may be missing for up to three seconds. No format changed.

**Left.** Bulletins carry no term, and to add one would change the wire. So a deposed leader can still replace one until its successor has named it too.
