# An abandoned ingest kept its session for ever

**How it showed.** When the source of an ADBC ingest raised an exception, the rollback and all later statements of that connection hung, whatever `statement_timeout` was.

**Cause.** The driver leaves its DoPut open. The ingest waited for rows without a limit, and kept the turn of its session.

**Fix.** An upload ends when it has been silent for 10 seconds and another call of its session waits. An ingest also ends at `statement_timeout` while it waits for rows.

**Test.** `tests/clients/test_flight_sessions.py`: `test_an_ingest_whose_source_fails_frees_its_session`.

**Cost.** The rollback waits up to 10 seconds. An ingest from a source that slow fails if another thread uses its connection meanwhile.
