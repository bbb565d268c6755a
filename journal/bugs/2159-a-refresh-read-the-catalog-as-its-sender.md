# A refresh read the catalog as its sender

**How it showed.** An admin's REFRESH filled another role's materialized view with what `information_schema` shows to admins.

Found by: a tester, by reading.

**Cause.** The catalog's rows were chosen for the statement's role.

**Fix.** They are chosen for the current role, which a refresh sets to the owner.

**Test.** `a_refresh_reads_the_information_schema_as_the_owner` in [functions.rs](../../tests/rights/functions.rs).
