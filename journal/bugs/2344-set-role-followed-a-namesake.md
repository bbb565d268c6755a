# SET ROLE followed a namesake

**Found by** an independent test of rights.

**How it showed.** After `DROP ROLE r; CREATE ROLE r`, a session that had set the old role acted as the new one.

**Cause.** The setting held only the name.

**Fix.** It holds the id too, as does `SET SESSION AUTHORIZATION`. Statements fail with 42704 once that role is gone. `SET ROLE` now looks the name up in the newest catalog, as statements do, or it would find a dropped role in an open transaction's snapshot.

**Test.** `a_session_does_not_become_the_namesake_of_its_dropped_role` in [open_transactions.rs](../../tests/rights/open_transactions.rs).
