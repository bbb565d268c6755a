# An ingest made text of JSON

**Found by** an independent test of the connectors.

**Symptom.** A Flight ingest that creates its table gave a column of the extension `arrow.json` the type `text`.

**Cause.** Only `arrow.uuid` was known on the way in.

**Fix.** Such a column is created as `json`, which keeps the text as it is.

**Test.** `test_a_created_column_of_json_is_json` in tests/clients/test_adbc.py.

**Cost.** None.
