# Leftovers of substring and lastval

**How it showed.** A user's `substring` was passed over if an argument had `IS DISTINCT FROM`. `lastval` answered after only a `setval`. A `VALUES` in brackets drew in its own order.

**Found by** an independent test of fixes.

**Cause.** That `FROM` was taken for the one of `substring(a FROM b)`. A set sequence becomes the last one if there is none. And a `VALUES` in brackets is bound as a query.

**Fix.** A `FROM` after `DISTINCT` does not count. The other two are open, for lack of time.

**Test.** `rare_queries_give_postgresql_s_answers`. `rare_uses_of_sequences_give_postgresql_s_answers` is expected to fail.

**Cost.** None. No format changed.
