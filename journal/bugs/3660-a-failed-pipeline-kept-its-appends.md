# A failed pipeline kept its appends to Iceberg

**Found by** an independent test of the connectors.

**Symptom.** A Flight `executemany`, or a pipeline up to one Sync, failed with 22012, and the rows of its earlier appends stayed.

**Cause.** An append committed at the end of its statement. The first statement of a pipeline cannot know that another follows.

**Fix.** It commits with its transaction, which is at the Sync. Any statement that comes between gets 25001, and nothing is appended.

**Test.** `test_a_pipeline_that_fails_appends_nothing` in tests/clients/test_lake_appends.py.

**Cost.** A pipeline of several appends is refused. The manual had said so of a text of several statements.
