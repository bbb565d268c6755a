# The log of commits, and bookmarks

**The problem.** A derived table needs the rows that its base gained and lost between two versions. Listings cannot tell: compaction and splits stamp segments as added too,
and row ids give the order in which writes began.

**The options**, weighed by counting.

| | cost for a commit | cost for a reader |
|---|---|---|
| Compare two snapshots | none | Two whole scans and a join |
| Store the changed rows a second time | Twice the bytes. A DELETE must read every column | Only the changes |
| **Log ids only** | One row of the catalog for each table: the write's number, the inlined deletions, and whether it has vectors | A scan with a condition on ids, which skips segments by their bounds |

**The decision.** The last. Added rows are read at the later snapshot, and deleted ones at the earlier, by the ordinary scan. So a row that came and went is in neither, and
flushes, compactions and splits need no entry, since they keep ids. The leader needs the same log to find two deletions of one row, so it costs nothing more.

A *bookmark* is a name for a version, stored in the catalog. It is set in the transaction that uses the changes, and compared at the commit, so no change is applied twice.
It holds the GC watermark back, for at most an hour or 100,000 versions, or until a disk is full. Past that the reader gets 72000, and after a TRUNCATE or a rewrite 55000. It never gets a part of the answer.

**A simplification.** The watermark is one for all tables. A mark for each table would keep fewer files, but every rule of collection would then need a table's own watermark.

**What was easy to get wrong.**

- Compaction's merged vectors were recorded like a client's. They would have shown old deletions as new, so upkeep's vectors no longer enter the removals.
- A snapshot from before a split has the parent shard. Every child would give all of its changed rows, so each keeps those whose key's hash is its own.
- A deleted row may be older than `SET NOT NULL`. The planner trusted the constraint and gave a wrong answer to NOT IN, as an independent tester found. Both functions' columns are now nullable.
