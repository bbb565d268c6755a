# A statement that ended several nodes at once still ended dozens

**Found by** the independent case of [3751](3751-a-statement-ended-nodes-again-and-again.md), run again on a fully optimised build.

**Symptom.** The statement got its 53000 "after 5 deaths", but had ended nodes 15, 42 and 78 times in three runs.

**Cause.** On a fast build all nodes reach their limit within milliseconds of each other. The rule counted one death for each time that a node had come back, however many had died. While a shard had no replica, attempts also used the failed nodes as soon as they listened, and ended them again. Those deaths did not count at all, since the nodes had never been taken back. And a starting node answers calls before it names its new process, which a control took for another death, and so cleared the statement.

**Fix.** Each failure domain that dies counts, and so does each new process of a node that has failed. The third death starts a control as soon as one of the dead has restarted. The first version did not wait for that proof, and the simulation showed it holding statements back for bad links. After a control, the coordinator calls all nodes to see how many have died this time. Five deaths and one quiet control are then enough, if that control was three times as long as the attempts. So a statement that ends several nodes at once does so twice, or three times if it takes longer over it the second time. For deaths that come one at a time, the rule and its odds are as before.

On a moderately optimised build and crowded cores, the case then ended nodes 5, 6 and 5 times.

**What cannot be had.** No rule that experiments can stay under two rounds. A statement that ends N nodes within the time of one message ends 2N.

**Test.** `a_statement_that_ends_most_of_its_nodes_at_once_does_so_only_twice` in the simulation, and `one_control_is_enough_if_several_domains_die_at_once_after_it`.

**Cost.** An innocent statement that is running when three domains die is held back for 3 to 12 seconds, even if they return sooner. If two more die as soon as it goes on, it is ended.

**What is left.** On a fully optimised build the same query ended nodes 15 times in 7 seconds, where eight deaths were wanted. `a_statement_that_ends_five_nodes_at_once_causes_few_deaths` is expected to fail.
