# Rights did not follow a moved or renamed relation

**Found by** an independent test of the fix for [2151](2151-an-open-transaction-escaped-a-revoke.md).

**How it showed.** An open transaction read a table that had been moved to a schema which it may not use. It also read a view that one commit had renamed, revoked and then dropped or replaced.

**Cause.** `USAGE` was asked only of the schema in the snapshot. And the catalog marks a drop that follows a change of rights by the object's name, while the view had lost its grant under a name that no version has.

**Fix.** A moved table, view or sequence also needs the last grants on its new schema. A commit that takes a grant from a renamed view gives the old name those grants before it drops that, so the catalog marks it as it stands.

**Wrong guesses.** Readers could distrust any view whose drop came with a short-lived name. That would refuse them whenever a tool swaps two views and drops the old one.

**Tests.** `what_has_been_moved_takes_usage_on_its_new_schema` and `a_revoke_outlasts_a_rename_and_a_drop` in [open_transactions.rs](../../tests/rights/open_transactions.rs).

An independent test of this fix found that writes to a moved partition asked only for its parent's schema. They ask for both now.
