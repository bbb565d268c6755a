# EXECUTE computed its arguments in another transaction

**Found by** an independent test of sessions.

**How it showed.** Serializable clients of `EXECUTE add(next_number())` gave out a number twice.

**Cause.** The query for the arguments ended its transaction.

**Fix.** It leaves the transaction open for the statement.

**Test.** `the_arguments_of_execute_are_read_in_the_transaction_of_its_statement`.

**Cost.** None.
