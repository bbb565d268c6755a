# The unnamed portal outlived a simple query

**How it showed.** A query was bound to the unnamed portal and abandoned. A later `DELETE`, sent as a simple query, ran it ([760](760-portal-saw-later-writes.md)) and got its error.

**Cause.** Only a Bind or the end of the transaction closed that portal.

**Fix.** Each statement of a simple query closes it, as in PostgreSQL.

**Test.** `raw_client::a_simple_query_closes_the_unnamed_portal_without_running_it`.

**Cost.** None.
