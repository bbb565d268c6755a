# A seed did not decide the order of failures

**Found by** `a_seed_gives_the_same_run_every_time`, after an unrelated change. One seed gave four different traces.

**Cause.** Two logs first differed where a lost connection failed two attempts on one node, in either order. The exchange keeps its attempts in a map of `hashbrown`, whose hasher does not get its seed through the C library, where the simulator would decide it.

**Wrong guess.** We suspected the layout of the address space. With that fixed, the traces still differed.

**Fix.** The attempts are failed in the order of their ids. Other maps of `hashbrown` may have the same flaw, if their order reaches the network.
