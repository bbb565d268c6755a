# A TRUNCATE removed rows that its transaction never saw

**How it showed.** "Copy to the archive, then `TRUNCATE`" erased a row that was acknowledged between the `TRUNCATE` and its commit. `DROP TABLE` did the same.

**Cause.** The commit cleared whatever the table held by then. PostgreSQL has a lock here, and we had nothing in its place.

**Fix.** A commit now begins with its *premises* (`coordinator/src/premises.rs`), which the catalog checks against the writer's snapshot. One that empties, drops
or renames a table requires that nobody has written to it since, and otherwise fails with 40001.

A statement that stands alone, or a string that only changes the catalog, has no such premise. It has read no row and its client has heard nothing, so it is as if it had begun at its commit.
Trying it again on the node would give the same outcome, but busy writers could starve it. One whose replies were flushed before the Sync does not stand alone.

**Test.** `tests/transactions.rs`: `truncate_and_drop_come_before_or_after_a_writer_and_bring_no_row_back`, which used to expect the loss, and `changes_of_the_catalog_alone_..`.
`tests/pairs.rs` runs 16 by 16 transactions in five orders against a model.

**Cost.** Any other transaction that empties or drops a table fails beside busy writers. That includes `load --truncate` and Flight's mode `replace`.
The `catalog` and `wire` formats gain `Change::Require`.
