# Rings and stars: an attempt that was taken back

This is open, and is a known issue in the README.

**How it shows.** With only a ring or a star of links left, statements on six nodes wait up to 8 seconds.

**Cause.** Each step of a statement meets another lost link, and takes three seconds to find that out. A search asks only three relays, and a node that is three links away is found only in a second round.

**What was tried.** In a cluster of up to nine nodes, a search asked all others, and a node that took a detour checked all its other links at once.
In the simulation, the longest wait in four stars fell to between 3.1 and 4.3 seconds. In two rings it was 4.7 and 6.9. A shorter first round and shorter rests brought the second ring to 4.93.

**Why it was taken back.** On real nodes, on a host that took half of all CPU time, one needless detour to a starved node set off those checks. They then took two links between sound nodes for lost.
Such a check has only one probe of 0.7 seconds to go by, where the usual search follows two seconds of silence. Each needless detour ends connections, and sets off further checks.
A check with as much evidence as the usual search would take two seconds longer, which is about what was gained.

**Test.** `links::statements_succeed_while_the_nodes_are_linked_only_as_a_ring_or_a_star`, whose demand of 5 seconds is expected to fail.
