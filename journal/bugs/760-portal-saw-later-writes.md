# A portal saw writes that came after its Bind

**How it showed.** Bind `SELECT a FROM t` to a named portal, `DELETE FROM t`, and then Execute the portal: there were no rows. PostgreSQL gives the old ones. A program that opens such a cursor, deletes, and then copies what it fetches would lose its rows.

**Cause.** A portal was planned and run at its first Execute. PostgreSQL takes its snapshot at Bind.

**Fix.** Queries that wait for their first Execute are run before any statement that writes or changes `search_path`. Their rows wait in the spool.

**Test.** `raw_client::a_portal_reads_the_tables_as_they_were_when_it_was_bound`.

**Cost.** That write waits for the query, and gets its error if it has one. Nothing changes where Execute follows Bind.
