# A flipped bit undid the last commit

**How it showed.** One bit flipped in the file of a stopped cluster of one. It started without its last commit, and said nothing.

**Cause.** redb takes damage in the last transaction for a torn write, and falls back to the one before.

**Fix.** A lone voter follows each synced transaction with an empty one, so both of redb's roots have the commit. Unlike redb's two-phase commit, that also survives a flip of the bit that selects the root. A node that knows no peer refuses a damaged or missing file, and leaves it in place.

**Test.** `catalog`: `a_lone_node_refuses_a_damaged_last_commit_and_leaves_its_file`.

**Cost.** A cluster of one syncs twice for each entry of the log.
