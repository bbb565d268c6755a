# A ring or a star of links failed statements

**How it showed.** With six nodes linked only so, statements kept failing with 58000, although all nodes were connected.

**Cause.** A detour had one relay, and opposite nodes of a ring need two. A relay carried 16 tunnels, and a star's hub needs up to 40.

**Fix.** A relay whose own link to the peer is lost passes probes and tunnels on to its relay. They carry the path so far, which rules out circles and is at most eight nodes long. A node whose first search found nothing asks its neighbours to look for a way too. Searches for another's sake ask nobody else to, so a dead peer causes no lasting flood.
Beyond 16 tunnels a relay takes more while its pool has free memory, up to two thirds of it.

**Test.** The simulation: `links::statements_succeed_while_the_nodes_are_linked_only_as_a_ring_or_a_star`. On six real nodes, none of about 1,470 statements failed in either shape.

**Cost.** The relay's requests changed on the wire. A dead peer costs each neighbour that is asked one more search. A hub has less memory for statements, and one of 128 MiB can be sure to carry only five spokes.
