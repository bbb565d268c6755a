# SERIALIZABLE and FOR UPDATE by validation

## The problem

Sling opens its transactions as `SERIALIZABLE`, and SQLMesh reads its state with `FOR UPDATE`. Both were refused. To accept the words and give one snapshot would allow write skew under a name that forbids it.

## Options

They were compared by reasoning, and only the last was built.

| Option | |
|---|---|
| Locks on rows or tables | Nothing else waits for an open transaction. Locks would need leases, a detector of deadlocks and a part in every failover |
| Track conflicts between readers and writers, as PostgreSQL does | Fewer needless failures, but the voters would have to hear of every read |
| Check the rows that were read again at the commit | A scan of a billion rows would have to be repeated, or its conditions kept and tested against all later commits |
| **Require that no table which was read has been written** | The catalog has had this premise since `TRUNCATE` needed it. It costs two changes in the commit for each table, and nothing for other transactions |

A writer that passes could have run whole at its commit, and a reader at its snapshot. So the order of the commits is a serial order, even beside transactions of a weaker level.

The price is needless failures. Two serializable transactions that update different rows of one table conflict, and one that reads a busy table may never commit. That suits a loader, and does not suit an application's hot tables.

## What had to be found

- The premise passes for a table that is gone, and a rewrite gives a table a new id. So the definition must be unchanged too.
- The tables come from the binder. A plan may read a derived table in a table's place, or nothing at all if it can prove the answer empty.
- Our first idea for `FOR UPDATE` was to check only the locked table. But its usual use is to lock a parent row and then count and insert its children. Nobody writes the parent, so both of two such transactions would commit.
  `FOR UPDATE` therefore makes the whole transaction serializable.
- A client may act elsewhere on rows that it has locked. So such a transaction is checked even if it writes nothing. Two of them that both write nothing can still both commit, so it is no mutex. `SKIP LOCKED` promises one, and is refused.
