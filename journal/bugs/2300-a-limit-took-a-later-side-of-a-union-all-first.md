# A LIMIT took a later side of a UNION ALL first

**Found by** a review of the known issues, and a review of [2024](2024-limit-waited-for-every-side.md).

**How it showed.** `a UNION ALL b LIMIT n` gave rows of `b` although `a` had enough, if `b` was costly or could fail, or if a condition came between. Where it did prefer `a`, it had become slow. Over two tables of 3 million rows on three nodes, in two runs each:

| `LIMIT` | 7cc14ac4, ms | 2c573293, ms |
|---|---|---|
| 10 | 5, 7 | 9, 12 |
| 1,000,000 | 70, 107 | 245, 419 |
| 4,000,000 | 172, 195 | 1,065, 1,140 |

**Cause.** All sides ran at once. The only way to prefer one was a top-N by the side's number, which reads `n` rows of every side and sorts them.

**Fix.** The planner takes the sides in turn (`stages/turns.rs`). A stage holds the first rows of one side, and their true count decides whether the next is planned. So nothing large is sorted, and a side that is not needed never starts. Scans that are all expected to be needed share a turn. The binder's top-N stays for up to 1,000 rows of harmless sides, since it can be a point plan and keeps the order of lists.

A gate within the plan, which joins `b` with a row that exists only if `a` is short, was not built: the fragments of `b` on other nodes would start all the same.

**Test.** `union_order.slt`. 845 random unions under random settings also had PostgreSQL's number of rows from each side.

**Cost.** A stage for each turn, and no point plan for such a query. Plain `EXPLAIN` shows only the first turn.

Six alternating runs of each build, on a shared machine, in ms:

| `LIMIT` | 7cc14ac4 | 2c573293 | with turns |
|---|---|---|---|
| 10 | 5 to 9 | 6 to 13 | 5 to 49 |
| 1,000,000 | 55 to 76 | 242 to 354 | 53 to 139 |
| 4,000,000 | 153 to 201 | 801 to 1,165 | 242 to 380 |
