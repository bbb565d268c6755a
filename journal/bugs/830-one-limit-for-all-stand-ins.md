# A write without a majority has one limit for all of its stand-ins

**How it showed.** As [802](802-stand-ins-that-finish-no-copy.md) says: where neither two replicas nor their stand-ins finished a copy, the error came after 50 seconds or more.
By reading, it also took 30 seconds or more if the replicas refused at once, and only the stand-ins hung.

**Cause.** Each stand-in got 30 seconds of its own, whatever the write had lost before.

**Fix.** Without a majority, the whole search has one limit: what is left of 27 seconds since the segment's first copy began, but at least 7 and at most 20. Probes, waits for the catalog and copies that stand still
count toward it, in ticks. A copy that moves does not, and one that is finished restores it. The node that the limit ends on is asked last for a minute, so the next write tries another ([839](839-a-stand-in-that-had-little-time.md)).
A search that is cut short with fewer than three holders is always an error, so no write is confirmed on fewer disks than before.

**Tests.** In `shards`: `a_write_fails_in_time_although_its_stand_ins_finish_no_copy_either`, which was expected to fail and now has both triggers, and `a_stand_in_whose_copy_moves_is_waited_for_although_the_write_is_late`.

**Cost.** Availability. After two replicas have finished no copy for 20 seconds, a stand-in fails the write if its entry in the catalog and the syncs of its file take over 7 seconds together. In a unit test, syncs of 1 second each were fast enough, and syncs of 1.5 seconds were not. So does a first stand-in that hangs, where a second would have saved it after 50 seconds.
A write that has its majority waits for its third copy as before. No format changed.

**Not chosen.** Asking stand-ins while the replicas are still awaited would give them more time. But it adds copies and commits just when the cluster is overloaded.
