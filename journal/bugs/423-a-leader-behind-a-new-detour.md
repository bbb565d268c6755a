# A node waited for a dead voter while its leader was in reach

**How it showed.** Seed 4 of `the_loss_of_the_node_that_relays_costs_a_short_delay` took 5.09 seconds, where 5 are promised, once another change had shifted its random draws.

**Cause.** The node's calls to the leader ended when their detour moved to a new relay. It then tried each other voter before the leader again, though they named it. One of them was the dead relay, which it had not yet found silent.

**Fix.** If the call to the first choice breaks off, and another voter names that one as its leader, it is called once more at once.

**Test.** `catalog`: `a_leader_whose_call_broke_off_is_called_again_before_a_silent_voter`.

**Cost.** One more refused connection in each round of asking, after a leader was killed.
