# A connection to a machine that had lost power outlived its restart

**How it showed.** One node lost power during a statement that keeps its work. The second attempt failed at once with "connection reset", which blamed another, healthy node. With two nodes counted as lost, both copies of a kept result were gone, and the statement began again: 4 attempts and 48 waves for 25. The answer was right.

**Found by** the simulation `a_node_that_falls_silent_costs_only_the_time_to_notice_it`, once other changes had moved its timing. It failed for 2 seeds of 40.

**Cause.** The healthy node had itself lost power and come back 43 seconds earlier. A node that hears of a restart ends its connections to the earlier process, which it knows by the incarnation that each end names before its first frame. But a process that has only received a shuffle's one-way messages on a connection has sent no frame there. That connection stayed, idle, until the next shuffle drew a reset from the machine.

**Fix.** At news of a restart, each connection to that node on which no process has named itself gets a ping. That draws the reset while nothing depends on it, or makes the process name itself. To end such connections outright would be wrong: the new process has no incarnation while it starts, and needs them to get one.

**Test.** `a_connection_on_which_a_process_only_listened_ends_when_that_is_replaced` in `transport`, and the simulation above.

**Cost.** A ping for each such connection at a restart. No format changed.
