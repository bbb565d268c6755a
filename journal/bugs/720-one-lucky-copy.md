# One lucky copy made a write wait for a crowded link

**How it showed.** The simulation's `a_node_on_a_crowded_link_costs_a_short_delay` failed in 2 of 24 seeds, before and after the entries from 710 on: long after the link was quarantined, a write took up to 3 seconds.

**Cause.** A statement shuns the nodes that it avoids, so that its segments wait only a moment for them. Any request that succeeds ends that. When one segment got through by luck, those beside it waited for the link in full.

**Fix.** For each segment, a replica that was shunned when its copying began stays so.

**Test.** That test, whose seeds shift with any change of the code. Its second seed failed without the fix. With it, no later wait in 48 seeds was over 0.36 seconds.

**Cost.** The first write after a node's return may give more of its segments to stand-ins.
