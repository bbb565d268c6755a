# A manifest list that was cut between blocks lost rows

**Found by** a reading of the code, and then an independent test.

**Symptom.** A manifest list that ended at an Avro block's end gave a part of the table without an error.

**Cause.** Avro has no mark at its end, and only an empty list was compared with the snapshot's summary.

**Fix.** The list's counts of live files and rows are compared with the summary's totals, for data and for deletes. Both must be short, since some writers keep one of the totals inexact. Appends use the same check, so they do not carry a cut list forward.

**Test.** `test_a_manifest_list_that_is_cut_between_blocks` in tests/clients/test_lake_doubts.py.

**Cost.** A table whose summary overstates both its files and its rows is refused. A snapshot without totals cannot be checked.
