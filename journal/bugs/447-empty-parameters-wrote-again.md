# An empty batch of parameters wrote the last ones again

**How it showed.** Over ADBC, `execute` of an `INSERT` with an empty batch inserted the row of the `execute` before it.

**Cause.** The driver then sends no parameters, and a prepared statement kept its last ones.

**Fix.** An execution that is no query uses its parameters up. The next one without any gets 42P02.
An empty Python *list* still writes the last row again. A capture of the connection shows that the driver (1.13.0) sends that row's values once more, as it does when they are passed again. So no node can mend this.
`test_an_empty_list_of_parameters_does_not_write_the_last_ones_again` shows this, and is expected to fail.

**Test.** `tests/clients/test_flight_sessions.py`: `test_an_empty_batch_of_parameters_does_not_write_the_last_ones_again`.

**Cost.** A client must bind before each execution of a write, as the ADBC driver does.
