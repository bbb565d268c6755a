# A grant on a sequence stopped every backup

**How it showed.** After `GRANT USAGE ON SEQUENCE`, `backup` failed with 0LP01.

Found by: an independent test of the guards.

**Cause.** Its grants were written `ON TABLE`.

**Fix.** They are written `ON SEQUENCE`.

**Test.** `grants_on_sequences_come_back` in [backups.rs](../../tests/rights/backups.rs).
