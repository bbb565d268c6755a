# A text over Flight appended before its error

**Symptom.** Over Flight SQL, `COPY t TO '..' (FORMAT iceberg); SELECT 1 / 0` failed, and the Iceberg table kept the rows. An independent test found it.

**Cause.** An append commits outside the cluster, so it must be all of its transaction. Only the PostgreSQL frontend told the session that a text has several statements.

**Fix.** Both frontends say how many a text has.

**Test.** `test_a_text_of_several_statements_does_not_append_to_iceberg` in [test_flight_sessions.py](../../tests/clients/test_flight_sessions.py).
