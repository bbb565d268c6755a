# Spill space is taken back from whoever holds most

**Problem.** Whoever reached a full quota failed, however little they held. A query could then wait for its turn to run alone, but an open cursor never ends by itself, and the query got 53100.

| Option (all reasoned) | Verdict |
|---|---|
| A fixed share for each user | A user who is alone could no longer have all of the quota. |
| Stop the largest statement, and let the asker wait until its files are closed | A spill cannot wait, since it runs within an operator's step. And a cursor has no running work to stop. |
| **Truncate the loser's files, in the asker's own call** | Chosen. The room is there at once, and one mechanism serves statements, cursors and kept results. |

The loser finds out at its next read or write of such a file, with the error that already means "others were in the way". So a statement queues and starts again by the existing rule, and one that keeps its work first gives that up.
Files are marked and not accounts, since the next attempt has the same account. A read checks the mark after it has its bytes, and those have a checksum, so a race gives an error and never other rows.

The rule is in `spill_shares.rs`: the asker takes only from a tenant who holds more than it would itself. Of two statements that do not fit together, the smaller therefore goes on, and they cannot take from each other for ever.
The cluster's own statements never take.

**Not covered.** Files without a tenant are neither taken nor take: a short statement's on other nodes than its coordinator, whose messages name no tenant, and the rows of one `FETCH` or the rest of a row that wait for their client.
Nothing is taken when it is the disk's reserve that refuses a spill, and not the quota.
