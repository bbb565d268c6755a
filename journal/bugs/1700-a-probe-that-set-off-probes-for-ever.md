# One probe of a link set off probes on all nodes, for ever

**How it showed.** Of two equal clusters of 100 idle nodes, one sent 400 KB a second and the other 13. The first opened 120 connections a second, and had done so since its restart.
Two restarts in about a dozen ended that way, on a busy machine. No log line, view or answer showed it.

On 400 nodes that shared seven busy cores it was far worse. After one node's pause of ten seconds, they opened 10,000 connections a second, and every statement failed until the run was ended 150 seconds later.
With the fix, the same seed stayed under 2,000 a second and did not collapse, though three rewrites and a drain still failed there. No answer was wrong in either run.

**Cause.** Since [731](731-several-nodes-behind-a-narrow-link.md), a ping on an anonymous connection makes a node doubt its own link. A node in doubt sends a large probe to two witnesses.
The padding of that probe travels as a ping, on an anonymous connection. So each doubt caused two more, and one stalled packet anywhere started a wave that never ended.

**Fix.** Only an empty ping counts. That is what a peer sends when its usual connection is silent.

**Test.** `transport::tests::a_witness_of_another_nodes_link_does_not_doubt_its_own`. The simulation's two tests of narrow links are unchanged, and pass with 48 seeds each.

**How it was found.** By chance: a comparison of two builds showed more bytes for a query whose plan was the same. Profiles had hidden it, since it is spread over the kernel, the handshake and the runtime.
