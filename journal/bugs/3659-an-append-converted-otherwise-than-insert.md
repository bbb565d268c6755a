# An append to Iceberg converted otherwise than INSERT

**Found by** an independent test of the connectors.

**Symptom.** An infinite date inside an array was written as the year 5881580. A `text` column was parsed into a `date`, and an untyped NULL was refused for a `timestamptz`.

**Cause.** The check for infinity did not look into arrays. The conversion was that of a load, and could not tell a literal from a text.

**Fix.** The binder marks untyped literals, and the coordinator refuses what an `INSERT` would with 42804. The check for infinity sees the elements.

**Test.** `test_an_append_takes_what_an_insert_takes` in tests/clients/test_lake_doubts.py.

**Cost.** An append of a text column to a column of another type now needs a cast.
