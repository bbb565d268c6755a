# A timeout in the middle of a long row

**How it showed.** When `statement_timeout` passed while a long row was being sent, the connection was sometimes closed with no error.

**Cause.** The rest of the row waits in a spill file, and reading one makes the statement's check. No error can follow half a row, so the failed read ended the connection.

**Fix.** The rest of a row is read without that check. The error follows the row.

**Test.** `hostile::threads::a_statement_that_is_stopped_in_the_middle_of_a_long_row_sends_its_error_after_that_row`. A first test with timeouts passed without the fix, since the moment is short. It now cancels at that moment.

**Cost.** Nothing that we know of.
