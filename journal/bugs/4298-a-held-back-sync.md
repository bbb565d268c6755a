# A Sync that was held back met old rights

**How it showed.** A client sent a write, no `Flush`, and its `Sync` only after a `REVOKE`. The commit went by its node's copy of the rights, which can lag.

**Found by** reading, while [the check at the commit](../3601-a-revoke-in-an-open-transaction.md) was built.

**Cause.** Only `COMMIT` and `Flush` marked a commit as asked for apart.

**Fix.** So does any request that had not arrived with the one before it.

**Test.** `a_sync_that_is_held_back_is_checked_like_a_commit`.

**Cost.** One call to the leader for such a commit, if it rests on grants. No format changed.
