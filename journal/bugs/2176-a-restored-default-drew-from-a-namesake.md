# A restored default drew from a namesake

**How it showed.** Of two columns' sequences with one name, a default drew from the wrong one after a restore, and repeated ids.

Found by: an independent test of backups.

**Cause.** The backup named the sequence.

**Fix.** New names cannot clash any more. For those that do, the backup names the column.

**Test.** `a_default_keeps_to_its_own_of_two_sequences_with_one_name` in [restored_behaviour.rs](../../tests/restored_behaviour.rs).
