# A node that hardly ran answered its clients late

**How it showed.** With half a millisecond in every 2.5 seconds, a node's own clients waited 40 seconds and more ([614](614-a-starved-node.md)).

**Cause.** Each step of giving up took one of its stops, a deadline counts at most 2 seconds of each, and the verdict often never arrived.

**Fix.** A node knows that it hardly runs once at least three recent stops add up to ten seconds. It then ends every statement that is 12 seconds old by the clock, in one step. A commit gives 40003.
So the error is late by one stop at most. No fix can cover a stop that is itself longer than the promise, since the node does not run: to its clients it is paused.

**Test.** The simulation: `unfit::the_clients_of_a_node_that_hardly_ever_runs_are_answered_in_time`.

**Cost.** One more timer for a statement that waits. A long statement on such a node is ended although it might have finished, also if all nodes are like that. One or two pauses, however long, end none.
