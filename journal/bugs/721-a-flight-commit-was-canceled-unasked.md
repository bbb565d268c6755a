# A commit over Flight was canceled unasked

**How it showed.** With no fault, a commit over Flight SQL failed with 57014, "due to user request". It did so whenever it had to copy files first, as after a holder's restart. Nothing was saved.

**Cause.** Since [711](711-a-commit-outlasted-its-timeout.md) a commit heeds its session's canceller. The call that ends a transaction set none, so the session had that of the call before, which is canceled when that call ends.

**Fix.** That call sets its own canceller and its own time of arrival, as the calls of statements do.

**Test.** `test_a_commit_that_must_wait_for_copies_is_not_canceled_with_the_call_before_it` in `tests/clients/test_flight_sessions.py`.

**Cost.** None.
