# A sequence is a counter in the catalog, and the coordinator numbers the rows

An identity column must never get a value twice: not after a rollback, a retried attempt, a crash or a restore.

## Where the count lives

| Option | Against |
|---|---|
| In the table's definition, changed by each commit | All concurrent inserts would conflict, and a rollback would give its values back. |
| Ranges that each node keeps | Ids jump between nodes and after every restart. Expressions would have to wait for the catalog. |
| The row's id | It has 128 bits, and is known only after the row is written. |
| **A counter that one Raft command raises, outside any transaction** | A round of Raft for each draw. |

Only the last was built. A restart takes a new counter, so none is ever set back, and a rollback undoes the restart for free. A counter that its transaction has not committed
stays in the coordinator, so a CREATE TABLE that fails leaves nothing. A backup's snapshot sees a count that covers all of its rows, since a draw comes before its commit.

A write that drew from a counter which has been replaced since must fail. Otherwise its ids 1 to 5 would survive a `TRUNCATE .. RESTART IDENTITY`, and be given again.

## Who numbers the rows

A COPY's rows already pass through the coordinator, which keeps them for a second attempt. An INSERT now takes the same way: its query is spooled as an answer, numbered, and written as a COPY is.
So values follow an ORDER BY, and a statement leaves no gaps. The price is that all rows visit one node. Numbering them where they are would need each node's count first, from a held result.

Three nodes on four cores of a busy machine, three runs each:

| | Plain table | With a `bigserial` |
|---|---|---|
| `INSERT .. SELECT` of two million rows, a draw for each batch | 718, 271, 265 ms | 11,083, 11,054, 11,411 ms |
| The same, with the spool counted first and one draw | 229, 219, 227 ms | 804, 814, 809 ms |
| `INSERT` of one row, mean of 50 | 42, 32, 28 ms | 49, 45, 39 ms |

A draw for each batch looked cheap, and was not. A COPY still draws so, since it cannot know how many rows will come. Drawing ahead would leave a gap.
Giving the rest back is unsafe, because a delayed duplicate of that command could lower the count later.

## A hole found by reading

A write's input had never been able to fail. After a failed draw, the next attempt would have read on from the following batch, and committed without the rows between.
The input now keeps its error for every later attempt. With either of the other two nodes killed halfway, a COPY of a million rows ended with the ids 1 to 1,000,000.
