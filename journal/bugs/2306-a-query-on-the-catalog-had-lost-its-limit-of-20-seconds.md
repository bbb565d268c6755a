# A query on the catalog had lost its limit of 20 seconds

**Found by** a review of the history of the promises.

**How it showed.** A cross join of four `pg_proc` ran on until it was canceled.

**Cause.** The limit belonged to the second engine, and went with it ([1443](../1443-one-sql-engine.md)).

**Fix.** A query that reads the catalog and no table gets that deadline, and 54000. One that joins a table has no limit, since that table may be of any size.

**Test.** `browsing::an_endless_query_is_ended_unless_it_reads_a_table`.

**Cost.** The wait for a ticket counts, so an overload can fail such a query.
