# A replica group's ticket served on all nodes

**Found by** a review of the design, and then shown on real processes.

**Symptom.** After a death, six heavy queries ran on all nodes at once, where two fit.

**Cause.** A query leaves its group after a failure, and kept its ticket. [3241](../3241-tickets-by-replica-group.md) accepted that, but reckoned with one statement too many and not with three times as many.

**Fix.** A plan for all nodes gives a group's ticket back, and queues again.

**Test.** `queries_that_leave_their_replica_groups_wait_for_tickets_of_all_nodes` in the simulation.

**Cost.** While the heavy queue is long, such a query goes to the back of it after a death. That was not measured.
