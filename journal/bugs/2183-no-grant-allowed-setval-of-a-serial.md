# No grant allowed the setval of a serial

**How it showed.** A loader with ALL ON ALL SEQUENCES got 42501.

Found by: an independent test of the fixes.

**Cause.** The fix for 2158 asked for the owner, and that GRANT passed over columns' sequences.

**Fix.** It records UPDATE on them, as a bit of its own in the table's list. Grants from earlier releases left no trace, and must be repeated.

**Test.** `no_grant_on_a_table_lets_a_role_set_its_sequence` in [functions.rs](../../tests/rights/functions.rs).
