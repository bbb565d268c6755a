# Temporary views outlasted DISCARD TEMP and a Flight client

**Found by** an independent test of sessions.

**How it showed.** They kept their tables from being dropped, for a moment or for a day.

**Cause.** DISCARD only let go of the schema, and a Flight session kept it with its token.

**Fix.** DISCARD drops what depends on other objects in its transaction. A Flight session gives the schema up with its connection, and is told so if it returns.

**Test.** `what_is_discarded_holds_up_nothing`, `test_a_temporary_view_goes_with_its_connection_and_the_session_is_told`.

**Cost.** Such a DISCARD takes a commit, and any in a session with temporary tables a snapshot.
