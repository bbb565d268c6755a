# Parts that did not fit

Found by: an independent tester of the operator's tools.

**How it showed.** A table of 59 MB in 12 shards could be neither backed up nor exported through a node with `--spill 32MiB`: 53100. The documents say that only about one shard must fit.

**Cause.** The tool asked for one part for each 128 MiB that the table was stored in. That ignores the node's spill space, and an answer can be far larger than the stored bytes.

**Fix.** When a part is refused with 53100 before any of its rows came, the tool goes back to a savepoint, which keeps the snapshot, and asks for the rest in parts of half the size.
It gives up when there are as many parts as shards, or more. The rows that came are still compared with the catalog's count.

**Test.** `a_table_that_no_node_could_spool_is_exported_in_parts` in [files.rs](../../tests/files.rs) now also exports and backs up with the usual size of files. That failed before.

**Cost.** `SAVEPOINT` and `RELEASE` for each table, which the node answers by itself. Each halving wastes one attempt, which fills the spill space for a moment. No format changed.
