# A node that was back was left out of a statement

**Found by** a test on 400 nodes, and then shown on one machine.

**Symptom.** Fifteen seconds after a node was back from a loss of power, the next join failed on it with "connection reset by peer", and ran without it.

**Cause.** A node closes its connections to a process once it hears of a later one, but only those on which that process has named itself. It did so ahead of its first frame. A connection that carried only a shuffle's one-way messages never had a frame in return, so it stayed open, and its next use met a reset.

**Fix.** A node that hears a peer's name answers with its own at once. Answering at the next tick did not help when the power went within that half second. The first guess was that inner nodes of a stage's tree pass it on before they have caught up with the catalog, but eight nodes have no inner ones. That can still happen on a large cluster.

**Test.** `a_connection_that_has_carried_only_one_way_messages_ends_with_its_peers_process` in the transport. A join in the simulation did not show it. The ping of 3851 has since replaced this fix and its test: see [4210](../4210-when-a-large-cut-heals.md).

**Cost.** One small packet for each such connection. Older builds know the frame.
