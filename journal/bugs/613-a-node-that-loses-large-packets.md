# A node whose links lose large packets stayed in service

**How it showed.** With such packets lost on their way out, other nodes' statements waited up to 37 s or failed. With both directions lost, its own clients waited 47 s.

**Cause.** It answers every ping, so nobody finds it silent, and no detour helps, since all of its links are alike.

**Fix.** The link is one more resource that a node probes, but only while a connection is in trouble. If for four seconds small packets are answered within 0.7 s and large ones not within 2, the node ends its connections, since its report would wait behind a lost packet, and is found unwell.

**Test.** The simulation: `unfit::a_node_whose_link_loses_large_packets_is_left_out_until_it_recovers`. On five real nodes the others waited up to 5 s and none of their statements failed. The node's own ended within 9 s.

**Cost.** The wire has a new request, `Echo`, and a new resource. A sound cluster sends nothing more.
