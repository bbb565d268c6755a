# A new default dropped a serial column's sequence

**Found by** an independent test of definitions.

**How it showed.** `ALTER id SET DEFAULT 1000 + nextval('t_id_seq')` succeeded, and every `INSERT` then got 42P01. The position was lost.

**Cause.** A serial column's sequence and its default are one entry of the definition.

**Fix.** The sequence becomes a named one that the column owns. It takes over the catalog's counter, so no concurrent draw is repeated, and other defaults follow it. Its id is the counter's, which the binder knows and no table has.

**Test.** [dependencies.slt](../../tests/sql/dependencies.slt).

**Wrong guesses.** A fourth kind of `Generated` would have kept the sequence in its column. But the column could then not become `uuid` or an identity column, which is what `DROP DEFAULT` mostly precedes.

An independent test of this fix found three faults in it. A `setval` in the same transaction was lost, since it named a sequence that the catalog did not have yet. `currval` forgot the session's value.
And during a rolling upgrade we copied the count, which repeated concurrent draws. The change is now refused until the upgrade has ended.
