# A bookmark held up a drain for an hour

**Found by** an independent test of the operator's tools.

**How it showed.** A node without replicas stayed `draining`, and nothing said why.

**Cause.** A drain ended when the GC watermark passed the node's last replica. The leader holds the watermark for bookmarks and derived tables too.

**Fix.** The leader tells those leases from the nodes' own, and ends drains by the oldest of the latter. To let the bookmark expire was the simpler way, but each drain would have cost every reader of changes a full copy. The bookmark's files stay on the other replicas.

**Test.** `a_bookmark_holds_up_no_drain_and_outlasts_it`, in the simulation.

**Cost.** One new command, from cluster version 10. A file that only a bookmark needs is not copied, so it goes if all three of its holders are drained, and reading the changes can then fail (`a_bookmark_whose_nodes_have_all_been_drained_gives_its_changes_or_an_error`).
