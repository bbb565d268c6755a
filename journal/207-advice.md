# Advice on how to distribute a table

**Problem.** The bytes that a table's shuffles moved are not what another key would save. The joins that are local today would
begin to move, and the planner may answer a new layout with another plan altogether.

| Option | |
|---|---|
| Add up each exchange's bytes by table and key | Not built. It is a second cost model, which would have to know of reductions, early aggregation and lookups by key, and every query would pay for the attribution. |
| **Keep the statements, and plan them again on each other layout** | Chosen. A query pays only for a hash and a copy of its text, and whoever reads the view pays for the rest. |

The planner gives the share by which a statement's bytes would shrink, and its runs give the bytes. Where they would grow there is
nothing measured, so the estimate stands.

| Followed | Bytes promised | Bytes saved |
|---|---|---|
| `returns` by `order_id`: 12 joins become local, 3 local ones begin to move (`tests/advice.rs`) | 3,851,437 | 3,829,782 |
| `stores` replicated, for 20 joins (the same file) | 4,456,147 | 4,460,240 |
| Larkspur's 22 queries at 1 GB on 8 nodes, for each round of them: `returns` by `order_id` | 174,324 | 175,583 |

That was the only advice for Larkspur. It appeared after the second round, and reading the view took 0.4 s at opt-level 1.

**What we got wrong.** At first any table under 32 MiB could be replicated, once that would have paid for itself. So the first advice
for a join of two tables of 200,000 rows was to replicate either: it saved 5.1 MB, more than any key, because it spoils no other join.
But every node would then do all of the table's work. Now only a table with a partner of four times its rows is considered.
