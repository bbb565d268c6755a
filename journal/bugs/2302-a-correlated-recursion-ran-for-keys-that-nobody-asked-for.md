# A correlated recursion ran for keys that nobody asked for

**Found by** a test of [2010](2010-asyncpg-could-not-use-arrays.md).

**How it showed.** A walk up a tree from each outer row failed after 10,000 rounds, because other rows of that table formed a cycle.

**Cause.** The recursion started from all keys, and met the outer rows only afterwards.

**Fix.** `stages/starts.rs` semi-joins the first round with the outer rows, or with more than those where they cannot be computed twice. It works in the planner, after conditions have moved down. The binder would not see the `WHERE` that follows a `LATERAL` or a view. A first version looked only through scans and joins, and 14 of 69 random queries still did not end, nearly all over groups or a top-N. Then 1 of 204 did not.

It still starts from a key that only a `CASE` spares, and an `EXISTS` does not stop at the first row of an endless walk.

**Test.** `recursive_subqueries.slt`. `known_oddities.rs` has the `CASE`.

**Cost.** The outer rows are computed twice.
