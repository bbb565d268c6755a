# A partition has the conflicts of a table

## The problem

A statement on a partition is lowered to one on its parent (journal 1821), and the commit's premises were derived from the lowered changes.
By then a `TRUNCATE` was a `DELETE`, and the partition's name was forgotten. [Bug 2053](bugs/2053-races-on-partitions-lost-and-doubled-rows.md) lists what came of it.

The binder now records each partition that a statement names, and what it does to it (`PartitionUse`). The question was how the commit checks that, since the catalog sees no rows.

## The options

| Option | Why not |
|---|---|
| `NotWritten(parent)` for a truncation, `SameView(partition)` for a write | Reloads of two different partitions would conflict, and a comment or a new column would fail every writer. |
| Each commit lists the partitions that its rows fall into | Every write through the parent would have to route each row, on every node, for a conflict that is rare. |
| **The catalog says that a commit was overtaken, and its writer compares the rows** | Chosen. Unique keys work like this already. |

Only the third was built. The catalog keeps the last version of each kind of event for each bound. A writer of a partitioned table has a key claim, with no keys if need be, and a later event overtakes it.
A commit that has events is also overtaken by any write. It then scans the rows that were added since, for one within its bounds. On a busy table it takes a turn, as a bulk load of keys does, so it cannot starve.

A bound does not identify a partition that was dropped and made again. The event of the removal does, since it conflicts with every writer.

## What it costs

Each commit to a partitioned table carries one more change. One that is overtaken takes another round of Raft and up to three small queries. During its turn, the table's other commits wait.
On a busy machine and an unoptimized build, an endless loop of reloads halved the rate of one client's inserts into another partition. Beside six loops of reloads and definitions, it fell to a twentieth. That was one run.
The events need cluster version 4. Below it, these races are as they were.

A `TRUNCATE` of partitions that stands alone is not overtaken by writes. It takes effect at its snapshot, and a row that is inserted while it runs stays.
