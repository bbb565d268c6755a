# A drain waited for a paused derived table

**Found by** an independent test of drains. After `PAUSE DERIVED TABLES`, a node of an idle cluster was still `draining` after 150 seconds, with nothing left to move.

**Cause.** A derived table that lags keeps the versions since its last refresh, for up to an hour. A drain ends only when no version from before its moves is kept.

**Fix.** Existing derived tables are kept up while a node drains, pause or not. No new one is built. The other way was to let go of their versions, as for a full disk. That would have ended tables that an admin made by hand.

**Test.** `derived::paused_tables_catch_up_for_a_drain`.
