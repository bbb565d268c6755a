# A restored sequence had no last value

**How it showed.** `last_value` was the next value, and NULL in `pg_sequences`.

Found by: an independent test of backups.

**Cause.** The backup restarted it at its next value.

**Fix.** It restarts it at the last, and draws that once.

**Test.** `a_sequence_keeps_its_last_value` in [restored_behaviour.rs](../../tests/restored_behaviour.rs).
