# A sum of floats with EXCLUDE had another last digit

**Found by** its author, and known before.

**How it showed.** 0.6 where PostgreSQL gives 0.6000000000000001.

**Cause.** The pieces of the frame were summed apart.

**Fix.** The later pieces are added term by term to the sum of the first.

**Test.** `rare_queries_give_postgresql_s_answers`, where it was an expected failure.

**Cost.** With `EXCLUDE TIES`, large groups of peers and a frame that goes on after them, the time is now quadratic, as in PostgreSQL.
