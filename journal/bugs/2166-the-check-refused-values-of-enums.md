# The check of a backup refused values of enums

**How it showed.** `restore --check` said that the type was dropped.

Found by: an independent test of backups.

**Cause.** It converted the rows to a type whose labels only a node knows.

**Fix.** It reads them as text, as the restore does.

**Test.** `values_of_enums_pass_the_check` in [restored_behaviour.rs](../../tests/restored_behaviour.rs).
