# Flight SQL denied all keys

**Found by** an independent test of clients.

**How it showed.** `CommandGetPrimaryKeys` gave no rows, and nor did the three commands for foreign keys.

**Cause.** The answers were written before tables had keys.

**Fix.** `flight/src/keys.rs` reads them from the snapshot.

**Test.** `test_the_keys_of_tables_are_listed`.
