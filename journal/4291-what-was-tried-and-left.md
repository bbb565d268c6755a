# What was looked at and left

## A `USING` beside a new type of an earlier column

A subscription [reads the source's catalog](3501-watching-the-sources-catalog.md). We hoped that `cmin` of `pg_attribute` would tell what `xmin` does not. On PostgreSQL 15:

| Statement | `cmin` of a, b, c, d |
|---|---|
| `ALTER a TYPE bigint` | 0, 0, 0, 0 |
| `ALTER a TYPE int, ALTER b TYPE int USING b * 2` | 0, 1, 1, 1 |

So it shows that b was named. But each change of a type writes the rows of all later columns, so with the two clauses in the other order nothing is left of b's. The catalog also has no trace of the `USING` itself:
`ALTER b TYPE int` alone, which migration tools emit and which changes no value, would look the same and stop the subscription for nothing. A crash sets every `cmin` to 0.
No rule on the catalog both finds all of these and adds no false stop. Comparing the column's values on both sides, at the position of the rewrite, would. That was not built.

## Recoveries and backups beside clones that borrow rows

Not reproduced. On nine nodes, three chains of clones were made of tables with fresh small inserts, updates and deletes, and their sources were then truncated or dropped.
A full and an incremental backup restored the same counts and sums. After all five voters were destroyed, `recover` gave them too, at once and 25 seconds later, and `UNDROP` worked.

## Two leaks that were not tried

- **The audit record of a drained node.** A reading that fails for ever after one drain would be worse than today's. The node has to hand its record to another before it counts as drained, with what it adds meanwhile.
  Readers choose the nodes to ask by the condition on `node`, so they would have to learn who holds whose part.
- **Keys from before 0.5.** The clear text is in the voters' log, in freed pages of their state, and in the standbys' copies. Each would have to be written anew after the keys are sealed. Older disks and backups of them keep it anyway, so such keys must be revoked.
