# Replicas that were away in turn were taken for an outage

**Found by** reading, after [1860](1860-replicas-that-restart-in-turn-were-taken-for-an-outage.md), and then by the check of the promises on a slow host.
The three replicas of a shard were paused or cut off one after the other, for 7 seconds each. A query of 14 seconds failed with "shard 29 has no reachable replica", although two were back.

**Causes.** There were three.

1. A node that had failed an attempt was taken back only after a restart, since a node with a hung disk or a bad link answers a small call too. A change of detours ends connections, and so blamed sound nodes as well.
2. An outage was declared from the failed and the suspected nodes, but replicas were wanted back by the failed ones alone. So when two left together, nobody called the third.
3. Nobody was called once there had been an outage. A statement that had outlived one failed at the next fault.

**Fix.** A node that was only unreachable is taken back if it answers, its own probes show no symptom, and its link does not lose large packets while it passes small ones.
One that was reached and failed at its work must still have restarted: no probe shows that it cannot follow the catalog, for example.
Suspects count when replicas are wanted back. During an outage the replicas are called once more before the statement gives up.

**Wrong guess.** At first the large packets simply had to arrive within the second. That probe takes a new connection, and on a link with 900 ms of delay it took nobody back.

**Tests.** The three of [returns.rs](../../crates/simulation/src/returns.rs), one for each cause. Each fails without the change. A unit test holds that one returned replica does not lengthen another shard's outage.

**Cost.** The error of a real outage can come a second later, which the table of timeouts allowed for. No format changed.

**Left.** Each node still returns at most twice. Behind a link with 900 ms of delay, a node whose connection must be made anew does not answer within the second, and is not taken back.
