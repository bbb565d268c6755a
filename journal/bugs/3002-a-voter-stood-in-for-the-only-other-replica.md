# A voter stood in for the only other replica

**How it showed.** An independent test killed one node of ten, and four seconds later all voters. The node came back with its disk, and the catalog was [recovered](../3001-the-catalog-outlives-its-voters.md). Two tables were lost, although the command had said that no shard was on voters alone. No release had this.

**Cause.** The dead node was some shard's only replica without a vote. What was written or flushed meanwhile went to a stand-in, which was a voter too. The rule had been made for replicas, and the report had counted shards.

**Fix.** Where all holders vote, a stand-in without a vote goes first, after the rule for failure domains. The command also counts the segments that only voters have.
