# A node that hardly ran gave its error after 30.2 seconds

**How it showed.** In the simulation, in 1 of 30 seeds of `the_clients_of_a_node_that_hardly_ever_runs_are_answered_in_time`.

**Cause.** The node began the statement 15 seconds after it was sent. Only then did its 12 seconds start, and they ended within a stop.

**Fix.** A node cannot tell how long a statement lay unread. So one that it begins while it hardly runs gets 2 seconds. A commit that is being decided keeps its 12.

**Test.** That test, whose seeds shift with any change of the code. Its last seed failed without the fix, and 60 seeds pass with it.

**Cost.** On such a node, a statement that would have ended within 12 seconds may get 58000.
