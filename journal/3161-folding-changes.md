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

A transaction that outgrows the round's memory is written in several statements, in one open transaction. 160 MB of rows passed through nodes of 128 MiB, with a peak of 40.

## What it gives

`benchmarks/subscription.py`: four nodes of two threads and PostgreSQL on one crowded machine. A transaction updates nine accounts, with uneven keys, and inserts one row. CPU time is that of all nodes, with three replicas, flushes and compaction.

These are all of the runs, in order. Each offers 20,000 changes a second, and ends with equal sums on both sides.

| accounts | seconds | changes a second | CPU for each | median lag | longest lag | a backlog, a second | first copy, rows a second |
|---|---|---|---|---|---|---|---|
| 1,000,000 | 25 | 19,700 | 29 µs | 0.38 s | 0.77 s | 82,000 at 9 µs | 684,000 |
| 1,000,000 | 40 | 14,900 | 18 µs | 5.8 s | 16.5 s | 69,000 at 7 µs | 371,000 |
| 1,000,000 | 40 | 14,300 | 21 µs | 4.7 s | 12.8 s | 40,000 at 14 µs | 215,000 |
| 5,000,000 | 40 | 14,400 | 25 µs | 3.4 s | 8.9 s | 68,000 at 12 µs | 496,000 |
| 1,000,000 | 25 | 19,800 | 36 µs | 0.33 s | 0.74 s | | |
| 1,000,000, with the source at nice 19 | 25 | 19,700 | 34 µs | 0.41 s | 1.6 s | | |
| 1,000,000 | 50 | 19,900 | 35 µs | 0.45 s | 0.90 s | 87,000 at 11 µs | 719,000 |
| 5,000,000 | 50 | 19,900 | 46 µs | 0.38 s | 0.98 s | 62,000 at 13 µs | 920,000 |

Three runs in a row missed the aim of 2 s by far. In those the source itself made only 15,000 to 17,000 changes a second, so both sides lacked cores. The larger statements run on the `heavy` threads, which give way to all others, the source's included:
even in a good run they waited 11 s for a core and ran 4.7 s. That is the likely cause, but the bad runs were not traced. The first guess, that the lag grows with the length of a run, was wrong: the two longest were fine.

A profile at 20,000 a second has 37% in the applier's threads, 30% in the statements' fragments, and 30% in messages and the catalog. The largest single item is the kernel's waking of threads, at 14%: the source sends each transaction by itself.
Folding, with its hash table, is about 5%.

## Not built

- Each round scans the key columns of each table that it changes, twice if it adds keys. Few changes are looked up instead. A table of billions of rows with thousands of scattered changes a second will need longer rounds.
- A round's tables are written one after the other, and the source is not read meanwhile. One transaction that changed 1,000 rows in each of 60 tables took 11 and 17 s to arrive, beside a compiler and at a load average of 200.
  With 5 rows in each it took 0.6 and 2.2 s. Statements of one transaction that run side by side would be the next step.
- The first copy has one connection, and starts again after a failure.
