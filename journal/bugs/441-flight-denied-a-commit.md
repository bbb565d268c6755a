# Flight denied a commit whose outcome was unknown

**How it showed.** A commit got 40003. Sent again, it was told that the transaction "was not committed", although it was.

**Cause.** The session forgot why the commit had failed.

**Fix.** It keeps the outcome of its last commit, and gives it again: also a success, and 40003 if the call was canceled midway.

**Test.** `tests/clients/test_flight_sessions.py`: `test_a_commit_that_is_repeated_gets_its_first_outcome`.

**Cost.** None.
