# Last copies on a dead node that was being drained stopped moves and splits

**How it showed.** By reading. With the only copy of a segment on such a node, its shard's new replicas were never complete, and a split of it held up all moves.

**Cause.** Only lost and replaced nodes were not waited for ([553](553-two-lost-nodes-stopped-other-tables.md)), and a node that is being drained is never taken for lost.

**Fix.** A segment that no active node has holds up nothing while its holders are out of reach. They stay as stand-ins, so their return brings it back.

**Test.** `copies::last_copies_on_a_drained_node_that_is_down_hold_up_no_move_and_no_split`.

**Cost.** None that we know of. That node's drain still ends only when it returns or the table is dropped.

**A drain that was slow, and not stuck.** In a soak, a drain was not done after 270 seconds. The record shows a transaction that began 12 seconds after it, and last read 250 seconds after it.
A drain ends 30 seconds after the last snapshot that could read the node, so that accounts for it.
