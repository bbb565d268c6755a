# A DROP removed a view that it never saw

**How it showed.** A view was replaced, or dropped and made anew. An older `DROP` then committed, and removed the new one.

**Cause.** The commit named the view, and nothing else about it.

**Fix.** Dropping or replacing a view, and dropping a schema, require that the name has no catalog entry later than the snapshot.
The first version let a replacement pass if the view had been dropped meanwhile, which brought it back. `tests/pairs.rs` found that.

**Test.** `tests/transactions.rs`: `a_view_or_a_schema_is_neither_broken_nor_dropped_by_one_who_never_saw_it`.

**Cost.** Of two concurrent `CREATE OR REPLACE` of one view, the second fails with 40001.
