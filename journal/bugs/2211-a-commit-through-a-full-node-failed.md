# A commit through a node with a full disk failed

**Found by.** Two independent tests of faults.

**How it showed.** `COMMIT` got 53100 if another client had meanwhile updated neighbouring rows, or if the transaction had kept more rows in memory than a commit's record holds.

**Cause.** The coordinator fetched the deletion vectors to its own disk to compare them, and wrote the files for kept rows there too. A statement can be run again without a node. A commit could not.

**Fix.** Another node takes these steps ([2204](../2204-errands-of-a-commit.md)).

**Test.** `a_node_whose_disk_is_full_commits_beside_another_writer_unless_they_share_a_row` in `tests/scarcity.rs`.
