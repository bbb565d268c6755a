# Tickets and room by replica group

**Problem.** At 30,000 queries an hour on 400 nodes, up to 40 heavy statements queued while 40% of the cores were idle ([3040](3040-where-the-time-goes.md)). There were four tickets, and two large queries filled the room, although each used only a third of the nodes.
Each coordinator also chose the group in which it ran the fewest queries itself, which for a burst from many coordinators is a random choice.

| option | |
|---|---|
| More tickets on larger clusters | Tried in 3040 with 16: the room then held queries back. And a ticket stands for memory on every node, of which a larger cluster has no more |
| A line for each group, beside the one for all nodes | Tenants' shares, their limits and running alone would each have to span four lines |
| Coordinators choose by the loads that busy nodes report | A coordinator hears only from nodes that worked for it in the last second, and there are 300 of them |
| **One line, whose tickets and room are counted for each group. The leader chooses the group** | It sees all heavy statements, and they ask it anyway |

Only the first and the last were built.

A query asks with the group that it was planned for. The leader grants the one where its memory fits and the fewest run, and among equals the planned one. So a lone client keeps its warm caches and plans once, and a query that is moved plans again.
A statement on all nodes counts in every group. No node runs more statements than before, and the cluster runs up to three times as many.

A ticket that is free in only some groups goes only to the next in turn. Otherwise queries in groups would keep every group topped up, and a statement for all nodes would never start. A property test checks that, and that no group is overbooked.

**What is left.**

- Short queries run on loans, of whose end the leader never hears. They still use their coordinator's group, and their 16 tickets do not grow. In 3040 none of them queued.
- An attempt after a failure runs on all nodes with the ticket that it has. That overbooks the other groups by one statement, where going to the back of the line would lengthen the slowest waits.

[3244](3244-where-the-time-goes-with-even-groups.md) has the measurement. It was made together with [3240](3240-replica-groups-lie-evenly.md), so neither has a figure of its own.
