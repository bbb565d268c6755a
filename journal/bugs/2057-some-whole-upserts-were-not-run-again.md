# Some whole upserts were not run again

**Found by** independent tests of clients.

**How it showed.** An upsert that was a transaction by itself failed with 40001, because another had written its key.

**Cause.** It was retried only if the very next message was a Sync, and some drivers send a Flush or a Close first. A prepared `EXECUTE` of an upsert was not recognised. Flight had no retry at all.

**Fix.** The look ahead passes over those two messages, as far as they have arrived. Flight repeats its call with the session's pauses, and keeps a small upload of parameters for that.

**Tests.** `an_upsert_is_run_again_however_its_driver_ends_the_transaction`, and `test_upserts_of_one_key_all_succeed` in `tests/clients/test_adbc.py`.
