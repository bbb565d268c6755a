# One mechanism for UPDATE, MERGE and ON CONFLICT

An `UPDATE` already was a query whose rows each name a row to delete and a row to add. `MERGE` and `ON CONFLICT` are the same query over an outer join,
in which either half may be absent. So they were built in the binder, and have no operator of their own to distribute, spill or retry.

- **A row that is hit twice** is found by a window over the target row's id. In a `MERGE` of two million rows into two million, both distributed by
  the join's key, no rows move, and the window takes 1.5 of 2.4 CPU seconds. The sink gathers those ids anyway, so finding it there is the next gain.
- **`RETURNING`** could have been a second output of the sink. But an attempt that fails and runs again must not send a row twice, and `random()` must return
  what was stored. So the rows are computed once, spooled on the coordinator, written from there, and sent from there. Drawing from a sequence already took
  that path. The price is that they all pass one node.
- **A lone upsert** must not fail because another was quicker. With snapshots and no locks, the only way is to run it again. That is invisible only if nothing has been sent, so it
  commits *before* its rows go out, and only if it is the whole transaction. An error after that commit is 40003.

## Sequences and enum types are tables without rows

Each needs a name, an owner, a schema, transactions, dependencies and a place in backups. As new kinds of catalog object they would have needed all of that again, and new Raft commands.
As a table with a flag they have it, and the price is a filter wherever tables are listed.

An enum's value is its label's rank in eight digits, followed by the label. A number would have needed the type's definition wherever a value is printed, on every node.
The bare label would have needed it wherever values are compared. This way only making a value needs it, which the binder arranges.

## Not built: declared partitions

A dump creates each partition as a table, attaches it, and copies rows into it by name. Accepting `PARTITION BY` and ignoring it would leave the parent empty, which is a wrong answer.
So the parent is refused.
