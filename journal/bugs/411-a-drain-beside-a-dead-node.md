# A drain beside a dead node

**How it showed.** With one node of three down, a drain of another stopped the catalog until the first returned.

**Cause.** The leader checked only new voters before a change, and began one that the remaining voters could not commit.

**Fix.** It waits until a majority of the wanted voters is in service and has the log's last entry.

**Test.** `simulation`: `a_drain_beside_a_dead_node_waits_with_its_vote`.

**Cost.** Such a drain does not end until the dead node is back, or replaced.
