# A join whose answer was lost

**How it showed.** In the simulation, a wiped node lost power 12 ms into its join, as did all others. After the restart it ended with `node 7 was removed from the cluster`.

**Cause.** There was no majority, so it was given the id of the voter that had its address. Its first join committed too, made a second member there, and superseded the old id, which the leader then removed. Keeping the old member while its successor had never run was not enough: that ended once the successor was `lost`, the successor stayed listed for good, and a join that committed late superseded a running node.

**Fix.** A returning node names its token. The catalog supersedes a member that was made for that token and never ran, and answers any later join with the id that the node has. The old member is kept beside a lost successor too.

**Test.** `simulation`: `a_wiped_node_that_loses_power_while_it_joins_comes_back_as_one_member` forces the moment, and fails without any one of the three parts. `catalog`: `the_join_of_a_node_that_took_an_old_id_leaves_no_second_member`.

**Cost.** `Command::Return` has a new field, in the wire and catalog formats. A replaced member whose successor never ran stays listed until that one is drained.
