# Faults that CI never reached

**How it showed.** CI ran the check for 75 seconds, and so made about eight of its faults and none of the stalls. The check had no two old disks at once, no failed sync, no reads that hang, no disks that fill, and no two faults at once. Nor did it object to a statement that waited out a stall and then succeeded.

**Cause.** One cluster would take about half an hour for all faults.

**Fix.** `check/every_fault.py` deals all 49 among six clusters that run side by side, and fails if one was not made. Failed syncs and hung reads come from a preloaded library. There are three new verdicts: `no answer`, `acknowledged without a sync` and `failure on full disks`. The check also used to start a draining node last, so that after a restart of all nodes it waited for a catalog that waited for that voter. The test of 10,000 tables now runs in CI too, beside the oracles, the clients and the check.

**Test.** `check/test_faults.py` has a history that breaks each verdict.

**Cost.** The check takes a little over six minutes at a load of 120 to 340 on 32 cores, and about four and a half cores. The test of 10,000 tables took 33 minutes at a load of 200 to 670, at least ten of them to delete its files. Neither was timed on an idle machine.

**What it found.** No wrong row and no lost write, but five breaches in its first four runs:

| Fault | Breach |
|---|---|
| Disks that fill | XX000 instead of 53100, when the reserve was reached at a segment's footer |
| Old disks under an open write | The `COMMIT` got its 40001 after 47 seconds |
| All replicas of a shard cut off | A read on the smaller side got its 58000 after 40 seconds |
| Most disks hung | An insert into a replicated table had no answer for 41 seconds |
| A starved node | Its own client got 40003 after 32 seconds |

A later run had errors after 30 to 33 seconds on a node that lost large packets. Since their fixes, the first two have not shown in two runs, nor those of cut-off replicas, hung disks and large packets in three.
The starved node still gave errors after up to 33 seconds in two runs of three, at a load of 300 to 600. It is a known issue.
So is a query on `shardline.queries` that a node with a hung disk left unanswered for over 20 seconds, three times in all. Its cause was not looked for.

**Its limit.** The verdicts on time need a machine that is not hopelessly overloaded. Two runs at a load of 450 to 670 broke many of them, on seven of twelve clusters. They too showed no wrong row.
