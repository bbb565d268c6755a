# Short tickets by replica group

**Problem.** At 40,000 joins an hour on 400 nodes, all 16 short tickets were held and up to 55 statements queued ([3244](3244-where-the-time-goes-with-even-groups.md)). After a cut of ten machines, short joins that ran for one second queued for twenty, while 37% of the cores idled.
Nearly all of those queries run on a third of the nodes, yet each counted for all. [3241](3241-tickets-by-replica-group.md) had mended that only for heavy ones.

| option | |
|---|---|
| More short tickets | A ticket stands for memory on each node, and statements on all nodes would overbook it |
| Let the smallest go first | Medium joins could starve. With 48 tickets and ten short statements a second, a queue forms only once they take 4.8 s on average, and the aim is missed by then. Not built |
| **Count them for each group, as the heavy ones are** | No node runs more than it might before. The leader also spreads a burst over the groups. No format changes |

A ticket on loan still counts for all groups, since the leader lends it before there is a plan. Loans stop once the line is busy. One that lasts for a second now names its group.

**Wrong guess.** That the queue needed no change, since it counts any claim by its group. A simulated burst of 150 then ran 42 at once, against 28 on all nodes: a second limit, on statements that give way, counted the groups together.
Our first repair of that let queries in groups pass a statement for all nodes for ever, which a unit test showed. The burst must now run at least twice as many as on all nodes.

**Measured** only in that first state, once, on the model of [4090](4090-reads-leave-a-full-machine.md) with no full machine. At 52 joins a second, queries queued for 0.4 s on average where they had for 2.2, and the slowest 1% of short ones waited 1.3 s where they had 4.3. The host's noise is as large.

**Heavy tickets are as they were.** A group has 2.7 nodes on a machine of two cores, so even one query that computes fills it. While heavy queries queued at 40,000 an hour, the fullest machine was 99 to 100% busy, and more tickets would only have shared it further.
