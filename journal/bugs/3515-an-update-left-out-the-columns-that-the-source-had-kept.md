# An update left out the columns that the source had kept

**Found by** an independent test of the connectors.

**How it showed.** With a full identity and a key here, a value that a user had changed here survived the source's update of its row. PostgreSQL's subscriber writes the whole row.

**Cause.** A column whose old and new values were equal was not written. That is sound only if the old value has found the row.

**Fix.** Only the columns that find the row can be left out.

**Test.** `subscriptions::identities::with_a_full_identity_our_key_finds_a_row_that_differs_and_all_of_it_is_written`.
