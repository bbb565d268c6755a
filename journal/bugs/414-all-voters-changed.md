# A node never found the new voters

**How it showed.** A node was cut off while all five voters were replaced. Once back it counted as up, but never reached the catalog again.

**Cause.** Only the feed said who the voters were, and only voters give the feed.

**Fix.** A node that no voter has answered for four seconds asks its `--join` addresses and four members, chosen at random, who the voters are.

**Test.** `simulation`: `a_node_that_was_away_while_all_voters_changed_finds_the_new_ones`.

**Cost.** A few calls every four seconds, while the catalog cannot be reached.
