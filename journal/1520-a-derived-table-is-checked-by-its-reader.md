# A derived table is checked by its reader, and no commit looks at it

**The problem.** A derived table must be exact at every snapshot, end with its base tables, and never make a user's commit wait or fail. A statement must also learn,
a thousand times a second, how many rows each base table has gained and lost since the table's version. A zero must be exact, since the planner then drops that term.

**What is stored.** An ordinary table in the schema `shardline`, which no snapshot shows by name, and two objects beside it. Its *definition* is opaque bytes. Its *freshness* is the version
through which it is complete. A refresh moves that by compare-and-swap, in the commit that appends the rows. They are two objects so that a refresh does not send the definition to every node again.

| question | options | choice |
|---|---|---|
| How does it end with a base table? | (a) DROP, TRUNCATE and ALTER drop it in their commit. That needs an index from base tables to derived ones, and premises for a builder that races them. (b) Each reader checks that the base ids exist, were not truncated since, and still have the columns | (b). It covers a transaction's uncommitted DDL with the same lines, and a builder that loses a race merely commits a table that nobody can read. The leader drops such tables within a second |
| How large is the difference? | (a) Read the log: a call to a voter for each table and statement. (b) Subtract sizes: compaction changes them, and an UPDATE leaves the count of rows as it was. (c) Two counters for each table that only grow | (c). A small commit does not write them: its rows are already in the table's unflushed tally, and the flush moves that to the counters. So inlined commits cost exactly what they did |
| How is the definition stored? | (a) As SQL, like a view. The planner's definitions have no SQL, and text would have to mean the same for ever. (b) As a frozen format. That freezes every expression. (c) In the wire's encoding, behind the wire's version and the cluster's | (c). Any other build drops the table. That first lost an admin's tables too, against the promise that what a release stored opens whole. So those also keep their statement as in (a), and are rebuilt from it |
| What keeps the old rows? | (a) A watermark for each table. Every collector would have to learn it. (b) The bookmarks' hold, and the leader moves on the versions of tables whose bases have not changed, in one commit every ten seconds | (b). An idle cluster makes no such commit, since a table that lags by one version counts as fresh |
| How does a query keep them? | (a) As for bookmarks: two calls to the leader for each scan of changes. (b) A local pin, which the node's next renewal carries | (b). If that comes too late the scan fails, and the query starts again on its base tables |

**Any error ends the use of derived tables** for that query, except the failure of a node. Telling errors apart would be a list to keep complete: a lost file, a collected version,
an overflow in rows that the query filters out. The price is that a query which fails by itself does so twice.

**Lost files.** The report on replication leaves a lost derived file out of the damaged shards. The catalog's rules for releasing a replica were left alone, since they guard real data.
Instead the leader looks for such files every five seconds while a node leaves, and drops their tables.

**A wrong guess.** The report first got a field for those tables. It is sent and never stored, but the test of formats treats all of the catalog's structs as frozen, and refused it.

**The log's pages.** Each node asks a voter for a table's log once for each scan of changes. A rollup of four changed tables has eight such scans, so ten rollups on 400 nodes would make 32,000 calls after each load.
Nodes now share each page for ten seconds, by the table's last commit before each end of the range, which tables of different versions have in common. That leaves one call for each node and changed table. This was counted, not measured.
