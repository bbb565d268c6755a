# Small batches ended a Flight connection

**How it showed.** An ingest in batches of 20 rows got GOAWAY `too_many_data_frames`.

**Cause.** `h2` allows a few hundred small frames to wait, and they waited while the node created the table. Those of a call that had ended were never given back to that allowance.

**Fix.** With the intake of [entry 564](564-strangers-filled-memory-through-flight.md) no frame waits in `h2`, so its allowance is turned off.

**Test.** `test_ingest_in_very_small_batches` in `tests/clients/test_adbc.py`.

**Cost.** None beyond that entry's.
