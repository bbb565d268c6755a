# Where features meet

Schemas, ALTER TABLE, savepoints, Flight SQL, users, commits in parts and local copies were written side by side, each with its own
tests. Somebody who wrote none of them read them together, and tried them together on real clusters of 128 MiB nodes.

| what was tried | against | wrong |
|---|---|---|
| 12,080 random statements: savepoints, ADD and RENAME COLUMN, SET DISTRIBUTED, TRUNCATE, COPY, UPDATE, DELETE, views, errors | PostgreSQL 15 | 0 |
| 2,608 joins of every kind on hot and NULL keys, with forced strategies, false estimates and 1 MB of memory | DuckDB | 0 |
| 1,381 commits of three writers, beside 62 new columns, 39 new distributions, 9 restarts, and growth from 3 nodes to 9 | each writer's own ledger | 0 |
| 1,307 joins that read local copies, while the copies were killed, paused, wiped, rolled back and robbed of files | the confirmed writes | 0 |

## Two bugs, both found by reading, and both about savepoints

- **The protocol's portals knew nothing of them.** A portal went on giving rows that ROLLBACK TO had undone, and any error closed a portal
  that was older than the savepoint. PostgreSQL does the opposite in both cases. Portals are now numbered with the session's cursors.
- **Flight accepted SAVEPOINT as a statement.** It undoes a lost connection's transaction by failing it, and a failed transaction that has a
  savepoint keeps its snapshot and its intent, for a token that may never return. It is now refused, as its document already said.

## Tests that had become weaker

- **A test can lose its workload without being edited.** With local copies, a join on two to four nodes sends few rows or none. The tests of
  memory, leaks, open files and encryption that relied on such joins now turn the technique off. The joins of the simulation and of `Shop`
  are co-located, and the independent check forces a strategy two times in three, so those were left alone.
- **The median of seven** in `tests/bytes.rs` took six of its samples from ANALYZE, so worse statistics from a load would have passed.
  Each sample is now a load. It still forgives a plan that is worse in fewer than half of them: one sample alone made the test flaky.
  (It now forgives one of the seven.)
- **The death in the middle of ALTER TABLE** could come after the statement had ended, and had lost its paused node. A gate now holds the write.
