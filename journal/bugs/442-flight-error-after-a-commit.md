# Flight gave an error for a write that it had committed

**How it showed.** `INSERT ..; SELECT ..` failed with 53200, and its row was saved.

**Cause.** Room for the answer was taken after the commit. The call that fetches the answer could fail too.

**Fix.** The room is taken first. A ticket's last byte says whether its call committed a write, and then any error of its DoGet is 40003 and says so, even if the session is gone.

**Test.** `tests/clients/test_flight_sessions.py`: `test_an_answer_that_cannot_be_kept_or_fetched_does_not_deny_a_commit`.

**Cost.** A ticket has nine bytes, where it had eight. It is never stored.
