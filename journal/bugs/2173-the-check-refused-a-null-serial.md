# The check of a backup refused a NULL in a serial column

**How it showed.** `restore --check` failed with 23502 on a sound backup.

Found by: a comparison of odd catalogs with their restores.

**Cause.** It bound the `DROP NOT NULL`, but did not apply it.

**Fix.** It does.

**Test.** `a_null_in_a_serial_column_passes_the_check` in [restored_behaviour.rs](../../tests/restored_behaviour.rs).
