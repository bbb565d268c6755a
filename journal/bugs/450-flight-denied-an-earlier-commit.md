# Flight denied a commit of an earlier session

**How it showed.** A client logged in again after a restart, and repeated a commit that had been saved. It got 55000, which says that nothing was written. So did one that repeated a commit after a later one.

**Cause.** A session remembers only its last commit. [448](448-restart-denied-a-flight-commit.md) said "unknown" for calls without a valid token, and took every other handle for that of a transaction that was undone.

**Fix.** A commit is denied only if this session gave its handle out and has asked for no commit since. Any other gets 40003.

**Test.** `tests/clients/test_flight_sessions.py`: `test_no_session_denies_a_commit_that_it_cannot_know_of`.

**Cost.** A commit that names another session's open transaction still does nothing, but now gets 40003 too. `test_logins_on_one_connection_..` expects that.
