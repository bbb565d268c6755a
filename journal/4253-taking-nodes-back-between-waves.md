# Taking nodes back between waves

**Problem.** A node that was back a second after its death stayed out until the statement failed again, while its heirs did its work. One dead process also took the other nodes of its machine out for as long.

| Option | Verdict |
|---|---|
| Drop the attempt as soon as a probe succeeds | It loses the running wave |
| Change the owners within an attempt | The proof and the exchanges' channels are for one set of nodes |
| **End the attempt after a wave** | Chosen. The next one goes the way that it would after a failure, which the simulation already tests at every step |

The watcher of an attempt says whether the next one would use strictly more nodes. It now also calls the neighbours of a dead node, and clears each that answers. A starting node answers such calls too, and the first version lost an attempt to one. So the leader must also have nothing against them. After each wave, the statement extrapolates the time that is left from this attempt's waves. It starts again if that is five seconds or more, and four times what the last change of owners took. It does so three times at most.

Short statements still avoid the whole machine at first: finding each dead node by an attempt of its own would cost more.

**Test.** `a_long_statement_takes_back_a_node_that_returns_and_the_neighbours_of_one_that_does_not` in the simulation.
