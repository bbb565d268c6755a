# A lake's table is a set of files

**Problem.** A scan of Iceberg or Delta needs more than a list of files: field ids, partition values, bounds and deletes. `FileSet` is frozen on the wire, and the whole list travels in the plan.

## Where the description goes

| Option | For | Against |
|---|---|---|
| A new `plan::Source` | Clean | Seven places in the planner ask `matches!(source, Source::Files(_))`, which the compiler does not check. One that is missed gives a long statement wrong steps |
| A variant of `OtherColumns`, the only enum in `FileSet` | Splits, the proof of coverage, retries and turns for memory are those of any files | The name fits only loosely |

We took the variant. The description is in `model::lake`.

## Where files are pruned

The binder knows no filter, and the planner does no I/O. So the binder reads the whole snapshot, and hands the planner a pure function with it. That function uses the same `ScanRequest` as the nodes do, so there is one judge of bounds.
The plan then has only the remaining files, with the bounds of only the columns that are read, and their statistics are exact. A node tests those bounds again with its joins' ranges and runtime filters before it opens a file.

The price is that manifests are not skipped by their partition summaries, so a table's list must fit on the coordinator. Bounds are kept encoded for that reason: a bound of an integer takes about 12 bytes instead of 100.
Skipping manifests needs the filter before the listing, and so a planner that can ask for I/O. That is the next step for tables of millions of files.

## Deletes

| Option | Against |
|---|---|
| Equality deletes as an anti join in the plan | It spills by itself, but needs the sequence number and the partition as hidden columns, and a join for each set of key columns. Filters that can fail would have to stay above it |
| A hash table for each delete file | A stream leaves hundreds of files, and each row would probe them all |
| One table for each partition and key, from a key to the highest sequence number that deleted it | chosen |

All kinds become one bitmap of positions when a file is opened, and rows are dropped before any filter sees them. Keys that do not fit are probed in several passes over the key columns.

## What the specifications warned of

- Delta cuts the bounds of texts, and those of timestamps to milliseconds. deltalake passes decimals through a double. Each bound is widened accordingly, and decimals of more than 15 digits have none.
- An Iceberg bound keeps the width of the type that its column had then.
- Bounds of floats leave out NaN, and writers disagree on the order of UUIDs. Neither is used.
- Position deletes also apply to their own commit, and equality deletes do not.
- A key column may have been dropped from the schema since.
- Nested members go by id too, so a struct is rebuilt with today's members before it becomes a document.

## Which metadata file is current

Only a catalog knows. We could refuse every folder that has no `version-hint.text`, but most tables that people point at have none. So the highest number counts, unless it is there twice, two tables share the folder, or both ways of naming occur. The manual says what can still go wrong.
