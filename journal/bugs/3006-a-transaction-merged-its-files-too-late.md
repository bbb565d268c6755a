# A transaction merged its files too late

**How it showed.** `a_transaction_writes_more_segments_than_its_node_could_list` got 53200 in CI, on nodes of 64 MiB.

**Cause.** The coordinator's memory rises by about 3 MiB for each hundred statements, until its listings take a quarter of the pool and are [merged](../2901-a-transaction-merges-its-own-segments.md). A savepoint and a statement's plan each copy them.
In replays on a busy machine, that node peaked at 49 to 53 MiB and passed, or at 54 to 56 and failed. a812e062 failed in four of six, and 7fc25396 in three of six. So the margin had been about 1 MiB since before, and we were wrong to suspect the new features.

**Fix.** The merge begins at an eighth of the pool. Three replays then peaked at 43, 43 and 46 MiB. What the earlier merges cost a large load was not measured. The test is unchanged.
