# The catalog made up comments, and left out NOT NULL

**Found by** a review of the differences that the documents listed.

**How it showed.** `obj_description` gave the distribution of a table without a comment. `table_constraints` had no row for NOT NULL.

**Cause.** The first was meant for psql's `\dt+`, but tools that copy comments took it for one.

**Fix.** Both answer as in PostgreSQL. `shardline.tables` has the distribution.

**Test.** `catalog_details.slt`.
