# The audit record lacked options and refusals

**Found by** an independent test of rights. The last two causes were found by reading.

**How it showed.** `ALTER USER eve PASSWORD .. SUPERUSER` showed as a new password. A refused `GRANT` left no row if it was prepared.

**Cause.** The text without the password was written anew from two fields. Only executing recorded anything, and Parse fails before that. A comment of 1 KiB hid any statement, since texts were cut. `shardline admin` went past all sessions.

**Fix.** The text is written from all fields, taken apart so that the compiler asks for a new one. A failed description is recorded. A change of rights is never cut, and an appointment is recorded unless it is the first.

**Test.** `audit::a_change_of_rights_is_recorded_with_all_but_its_password`, `a_statement_that_is_refused_while_it_is_prepared_is_recorded`, and `security::an_admin_with_a_name_from_before_the_limit_can_be_dropped`.

**Cost.** Long changes of rights push older ones out sooner.
