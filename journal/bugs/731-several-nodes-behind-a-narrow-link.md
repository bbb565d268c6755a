# Several nodes behind one link that loses large packets

**How it showed.** None of them was found unwell, and statements waited 15 seconds for them, again and again.

**Cause.** Any witness that answered a large packet cleared a node, and its neighbours did. They were even asked first, since all other nodes were suspects.
And the probe ran only on a node with a connection in trouble. One that is merely sent large packets has none.

**Fix.** A node blames its link if it and the witnesses that answer large packets are fewer than those that answer only small ones, and none of the former can pass a probe on to the latter.
The probe also runs when a peer pings on a new connection, as it does when its usual one is silent. In the two seeds whose logs were read, both nodes were unwell after 7 seconds.

**Test.** The simulation: `unfit::nodes_behind_one_link_that_loses_large_packets_are_found_unwell`.

**Cost.** Two probes where there was one, on more occasions. Of two equal halves neither is blamed. Beyond nine nodes the witnesses are a sample, so if a third of the nodes are behind the link, a sound one may be blamed for a while.
