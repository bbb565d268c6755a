# A dropped user went on fetching rows

**How it showed.** After DROP USER, a cursor WITH HOLD still gave its rows.

**Cause.** FETCH is a command of the session, and those asked for no right. Nor did a suspended portal or a Flight ticket.

**Fix.** All three ask. A FETCH outside a transaction first asks the catalog's leader, as any new transaction does. An answer that is being sent asks at each batch.
A connection whose user is gone is closed after about 20 seconds, which frees its place, snapshot and spill files. Until then its statements get 28000.

**Test.** `a_dropped_user_gets_no_more_rows_and_loses_the_session` in `tests/users.rs`.

**Cost.** A FETCH from a held cursor costs a call to the leader, and fails while the catalog cannot be reached.
