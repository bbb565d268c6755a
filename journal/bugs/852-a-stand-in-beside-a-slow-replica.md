# A write waited 30 seconds for its third replica although a stand-in was free

**How it showed.** It is the commonest case of [832](832-the-wait-for-a-third-copy.md). Of four nodes, one replica answers probes but finishes no copy. After 20 seconds the write had not ended.

Found by: reading, after [830](830-one-limit-for-all-stand-ins.md).

**Cause.** Stand-ins were asked only when the replica had had its 30 seconds.

**Fix.** Ten seconds after the majority, when a node that is unwell would have its verdict, one stand-in is asked beside the replica. It is not asked if only the replica would add a failure domain.
If it finishes first, the write has three copies and goes on, and the replica is shunned, so that the next segments do not wait for it. If it fails or hangs, the replica and the later search have all the time that they had before.
So the wait ends early only when a third disk has the segment.

**Tests.** In `shards`: `a_stand_in_ends_the_wait_for_a_third_replica_that_finishes_no_copy`, which failed before, and `a_slow_replica_takes_the_third_copy_if_the_stand_in_that_is_asked_beside_it_fails`. No test has the rule on failure domains.

**Cost.** A replica that is over 10 seconds behind the others causes one more copy, perhaps an entry in the catalog, and a later fetch. That adds to an overload, which is why 830 did not choose it. Not measured. No format changed.

**Not chosen.** To give the replica up after 10 seconds, and ask it again if no stand-in helps. Its copy would begin anew, and only if it answered a probe in time, so some writes would end on two disks that now get three.
