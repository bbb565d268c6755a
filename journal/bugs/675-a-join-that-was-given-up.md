# A join that was given up

**How it showed.** In the simulation, two voters got their files back from before a third node had joined, and an operator gave up the later commits. When a new node joined, one of the two stopped: `called by node 1 of a cluster that has another history`.

**Cause.** A node never let go of the lineage in its identity for a shorter one. The id was given again, and the voter that learned of it first contradicted the other.

**Fix.** Once a starting node has reported to the catalog and caught up, it takes the catalog's lineage, even if that is shorter.

**Test.** `simulation`: `nodes_that_have_given_up_a_join_accept_the_next_node_with_its_id`. One of its four seeds fails without the fix.

**Cost.** None. A join that committed before both voters had finished that start could still stop one of them, until [877](877-a-join-during-the-start.md).
