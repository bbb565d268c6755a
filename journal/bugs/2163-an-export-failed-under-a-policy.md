# An export failed under a row policy

**How it showed.** `1 rows came, but the catalog counts 2`.

Found by: an independent test of backups.

**Cause.** The rows were compared with the catalog's count of all rows.

**Fix.** The export first asks whether policies hold for its user, and compares only if none do.

**Test.** `an_export_has_the_rows_that_the_policies_show` in [backups.rs](../../tests/rights/backups.rs).
