# A stage was passed on before its nodes were known

**Found by** a chance failure of `a_run_can_be_stopped_at_any_moment_in_a_tree_of_two_levels` on a busy machine: "node 19 is unreachable: its address is not known".
Six copies of that test on four cores failed 6 times in 48.

**Cause.** The product was at fault. In a tree of two levels, a node passes a stage on to its children at once, and only then waits for the stage's version of the catalog.
A child that has just joined is listed only in that version. So the attempt failed, and blamed a sound node.

| Option | |
|---|---|
| Have the test wait until all nodes have caught up | Users add nodes under load, and would still lose attempts. |
| Always wait for the catalog first | Every level of the tree would add its preparation to every stage. |
| Send the addresses with the stage | More bytes for each stage, and a new format. |
| **Wait first only if a node below is unknown** | Chosen. Other stages pay one lookup for each node below. |

**Test.** `a_node_passes_a_stage_on_to_one_that_it_has_not_heard_of_yet` grows a cluster from 18 to 40 nodes. It failed 8 times of 8 before, and none of 32 after.
With a single new node it failed only 3 times of 8, since the node above may have heard the news by chance.
