# A stopping node hands its work back

**Problem.** After SIGTERM only new statements went around the node. A running one worked on there for the whole grace of 15 seconds, and then lost the node and started again. So each restart cost a long statement 15 seconds more than a kill, and took that long itself.

**Choice.** The stopping node tells all others for which statements it still works (`Request::Leaving`, from cluster version 7). Each such statement's coordinator then decides:

| The attempt | It |
|---|---|
| is under a second old | goes on until it is |
| has read three quarters of its stage's input | goes on for up to 5 seconds, and at most a third of the time that starting again would cost |
| has just passed a milestone, or is any other | goes on at once without the node |
| is a `COPY` that could not keep its rows, or has a shard without a better replica | stays, as before |

That is a move and no failure: it costs the statement none of its deadline, and nobody is suspected. The node is used again once it has restarted and answers.

| Option (all reasoned) | Why not |
|---|---|
| The stopping node fails its stages | It does not know whether their statements can start again. A `COPY` that would have ended within the grace would fail. |
| The leader's bulletin names the node | The bulletin's struct is frozen. And statements that do not use the node, as within a replica group, would start again for nothing. |
| A message up the stage's tree | It reaches the coordinator only while a stage runs, and every branch would have to relay it. |

**The cost.** One small call to each node every second, and only while the stopping node has work. A statement that would have ended between 5 and 15 seconds after the signal now starts again, from its last milestone.
The share that is read is that of the coordinator's own scans in the current stage, so an early stage can be taken for the last, and be waited for in vain.

**Measured** on six nodes that shared four cores of a very busy machine, under an endless join. `cluster restart` took 15.1 to 15.2 seconds at 5e4a89fa (4 restarts), and now 0.4 to 2.8 (10 restarts).
Each restarted node worked again in the next attempt.

The cost showed too, on 12 nodes, with a query of 20 to 35 seconds that kept no work, and SIGTERM due after 3, 9 and 15 seconds. At 5e4a89fa the first stop waited for the query, which ended after 18 seconds.
Now all three stops were done within half a second, and the query started again each time and took 91. These are single runs, on a machine whose calm times varied by a factor of two. Leaving at once pays only for work that is kept, or that outlasts the grace.

**Tests.** `a_long_query_leaves_a_stopping_node_within_seconds` in the simulation, `stopping::a_long_query_leaves_a_stopping_node_and_goes_on` on real processes, and two transcripts in `failover/tests.rs`.
