# A former owner read a dropped table

**Found by** the random test of rights, once it drew `DROP`.

**How it showed.** A table or a view changed hands, and one commit then changed its rights and dropped it. An open transaction still read it with the former owner's rights.

**Cause.** No version has the last rights of such an object. It was taken to have no grants, but still the snapshot's owner.

**Fix.** It has no owner either.

**Test.** `a_revoke_outlasts_a_rename_and_a_drop` in [open_transactions.rs](../../tests/rights/open_transactions.rs).

Longer runs found a second case. A table was attached, revoked and dropped, and stayed readable, since its partition was looked for only in the newest catalog. It is now followed through the versions between.
