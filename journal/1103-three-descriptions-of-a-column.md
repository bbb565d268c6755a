# Three descriptions of a column

**Problem.** `Type` was the SQL type, the Arrow type and the stored type at once. The last new one touched 66 files in 15 crates. And since each type had exactly one kind of array,
a scan had to expand its dictionaries and widen its decimals before anything else saw them.

## SQL types and physical types

| Option | |
|---|---|
| An Arrow type for each SQL type, such as `Time64` | Every match on an array's type gains an arm: in the hash, the codec, pages, ranges, cells and comparisons. A missed one panics or falls into a default. |
| Physical types that are only widths: 4, 8 or 16 bytes | Too little. A date hashes as its midnight and a decimal by its value, and that hash places stored rows. |
| **A closed list of layouts, each with its order, equality and hash** | Chosen. These are the fourteen that were in use, so no stored byte and no hash changes. A new SQL type borrows one. |

Code that matched on an array's Arrow type was left so, since that is one to one with the physical type. What matched on `Type` in pages, pruning, accumulators, keys, IN lists and estimates now matches on `Physical`.

## Forms

A form belongs to one array, and not to a plan or a stream. One row group may have a dictionary and the next none, so a plan could not promise it.
The forms are Arrow's own `Dictionary` and `Decimal64`. An array type of ours was the rival, but every slice, filter and take would have had to be written for it.

`flatten` is called where rows enter an operator, an expression, an exchange, a spool, a spill, a segment, the statistics and a client's format. On a flat array it costs a look at the type and a reference count.
Nothing makes the other forms yet but tests, which give them to every operator, the codec, spills, segments and every recorded expression. No speed is gained so far.
The key hash and `batch_bytes` also flatten, and are the first that should get loops of their own.
