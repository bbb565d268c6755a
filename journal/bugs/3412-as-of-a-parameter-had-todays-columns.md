# AS OF a parameter had only today's columns

**Who found it.** An independent test of history.

**How it showed.** `SELECT v FROM t FOR SYSTEM_TIME AS OF $1` gave 42703 for a dropped column, and `SELECT *` gave 0A000. A literal time worked.

**Cause.** A statement is described when it is parsed, before its time is known, and so by the table's newest state.

**Fix.** A statement that does not bind so is described by the states that an `ALTER` or a drop has ended. A portal is described anew with its values, and the statement remembers what the client was last told. A client that describes only the statement gets 55000 if `*` meant other columns then.

**Test.** `a_time_in_a_parameter_reads_columns_that_have_since_changed`, `test_a_time_in_a_parameter_gives_the_columns_of_that_time`.

**Cost.** Such a query is bound once more. Flight and `EXECUTE` have only the first half of the fix.
