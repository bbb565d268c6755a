# An ingest dropped a table of the same name in another schema

**Found by** an independent test of clients.

**How it showed.** With the path `staging, public`, replacing `orders` made `staging.orders` and dropped `public.orders`.

**Cause.** Its DROP searched the path, and its CREATE took the first schema.

**Fix.** An ingest that may create names the current schema in all of its statements.

**Test.** `test_an_ingest_replaces_no_table_further_along_the_search_path`.
