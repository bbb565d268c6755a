# Others' temporary views were copied, or overlooked

**Found by** an independent test of sessions.

**How it showed.** `ATTACH PARTITION` copied them into its own session, where they hid tables. `DROP SCHEMA .. CASCADE` with a type always gave 40001.

**Cause.** Every temporary view that was saved got the schema of the running session. The search for users of a type saw only its own views.

**Fix.** A view that has a schema keeps it, and the search covers all sessions.

**Test.** `a_temporary_view_stays_with_its_session_whatever_others_do_to_its_table`.

**Cost.** None.
