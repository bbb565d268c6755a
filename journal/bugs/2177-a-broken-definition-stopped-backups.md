# A broken definition stopped every backup

**How it showed.** After a type or a key was dropped that a view, a default or a CHECK relied on, no backup was made.

Found by: an independent test of backups.

**Cause.** The backup fails if a statement does not bind.

**Fix.** Such a default or CHECK is restored as it is. A view cannot be, since its columns follow from binding it. So it and its readers are named in warnings, and the manifest keeps their text in a new field.

**Test.** `a_table_whose_default_and_check_name_a_missing_type_keeps_its_rows` in [restored_behaviour.rs](../../tests/restored_behaviour.rs). `broken_views_are_set_aside_with_their_readers_and_grants` in the crate `loader`.
