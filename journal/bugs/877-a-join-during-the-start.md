# A join during the start that gives up another

**How it showed.** By reading, after [675](675-a-join-that-was-given-up.md), and then in the simulation. Two voters had given up the join of a third, and a new node knocked while they started.
One of them stopped: `called by node 2 of a cluster that has another history`.

**Cause.** A voter votes before it has finished its start, and so before it drops the old join from its lineage. The id was given again meanwhile.
The identity was also saved only afterwards, so a crash could bring the old join back.

**Fix.** With one or two voters, the node that is asked lets nobody join while one of them is silent, or tells of a later join than the catalog has. The new node tries again.
A node saves the shorter lineage before it tells of it.

**Test.** `a_node_that_joins_while_the_voters_give_up_a_join_stops_neither` in [single_files.rs](../../crates/simulation/src/single_files.rs). Four of its eight seeds failed before.

**Cost.** A join to two voters takes up to two calls more. It needed both of them before too. A node that must drop a join and cannot save its identity does not start. No format changed.
