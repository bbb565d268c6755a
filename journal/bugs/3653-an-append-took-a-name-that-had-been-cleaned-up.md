# An append to Iceberg took a name that had been cleaned up

**Found by** an independent test of the connectors.

**Symptom.** An append stalled while three others committed, and the table's maintenance deleted old metadata files. It then created `v2.metadata.json`, was acknowledged, and no reader ever saw its rows.

**Cause.** Creating the next file was taken for proof of the commit. That holds only if no name is ever freed.

**Fix.** After any try in a folder, the append reads the newest metadata. Its snapshot, or a child of it, means success. Another snapshot with its sequence number means that it lost, so it deletes its file and tries again.
If the snapshots that would tell have expired, the answer is 40003: trying again could double the rows. That last rule also covers answers that were lost. The version hint is written only after the proof.

**Test.** `test_an_append_whose_name_was_cleaned_up_meanwhile_is_not_lost` in tests/clients/test_lake_appends.py.

**Cost.** One more listing and one more read for each append to a folder.
