# A round of changes is one statement for each table

## The problem

A statement costs milliseconds here, whatever its rows, and 20,000 changes a second leave 50 µs for each. The batches of journal 2922 are only upserts, take a round for each repeat of a key, and reach 19,000 rows a second.

## The design

The changes of half a second are folded into one for each row: the identity that it had before the first, and its values after the last (`fold.rs`). Those do not depend on each other, so one join applies them, even where rows swap keys.
A large value that no change has sent stays marked, and is taken from the table's row.

| option | verdict |
|---|---|
| Keep each key's last change, and upsert | Wrong for an update of a key that leaves a large value unchanged: the value is under the old key |
| DELETE the keys, then COPY the rows | Loses unchanged large values, and the columns that only our table has |
| The text of a MERGE over a list of values | Cannot set an identity column, refuses a table whose foreign keys act, and cannot delete one of several equal rows |
| A write that the binder makes from a description, with the rows as its input | Chosen. It shares MERGE's second half, so checks, defaults, partitions and keys apply as ever. It names only the effects and columns that the round has: a round of inserts has no join, and one that changes no key moves no row |

Without a key, the changes and the table's rows are each numbered within their group of equal values, and paired by those numbers. Values whose equality hides a difference, such as 1.0 and 1.00, are compared as text.
A round in which two changes may name one row takes the same way, since the writer must not get an id twice. A publication without inserts causes that.

With `REPLICA IDENTITY FULL`, folding goes by the whole row even if our table has a key. Under a deferrable key, `SET a = 39 - a` gives two rows one key for a moment, and folding by the key would mix them up.

A transaction that outgrows the round's memory is written in several statements, in one open transaction. 160 MB of rows passed through nodes of 128 MiB, with a peak of 106.

## What it gives

`benchmarks/subscription.py`: four nodes of two threads and PostgreSQL on one crowded machine. A transaction updates nine accounts, with uneven keys, and inserts one row. CPU time is that of all nodes, with three replicas, flushes and compaction.

| 1,000,000 accounts, one run | a second | CPU for each | lag |
|---|---|---|---|
| rows of the first copy | 684,000 | 1.5 µs | |
| changes as they come, for 25 s | 19,700, as offered | 29 µs | median 0.38 s, longest 0.77 s |
| changes of a backlog | 82,000 | 9.3 µs | |

A profile at 20,000 a second has 37% in the applier's threads, 30% in the statements' fragments, and 30% in messages and the catalog. The largest single item is the kernel's waking of threads, at 14%: the source sends each transaction by itself.
Folding, with its hash table, is about 5%.

## Not built

- Each round scans the key columns of each table that it changes, twice if it adds keys. Few changes are looked up instead. A table of billions of rows with thousands of scattered changes a second will need longer rounds.
- A round's tables are written one after the other, and the source is not read meanwhile. One transaction that changed 1,000 rows in each of 60 tables took 11 and 17 s to arrive, beside a compiler and at a load average of 200.
  With 5 rows in each it took 0.6 and 2.2 s. Statements of one transaction that run side by side would be the next step.
- The first copy has one connection, and starts again after a failure.
