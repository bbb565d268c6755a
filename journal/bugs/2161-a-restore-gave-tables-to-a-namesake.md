# A restore gave tables to a namesake of a built-in role

**How it showed.** A user called `cluster`, from before that name was reserved, owned every older table after a restore. Grants to a user called `public` were written as grants to everybody.

Found by: an independent test of backups.

**Cause.** The backup wrote both alike, and a user hides the built-in role of that name.

**Fix.** In a restore, an owner or a grantee of that name is the built-in role, which also mends the backups that exist. New ones call such a user `CREATED ROLE name`.

**Test.** `users_with_names_that_are_reserved_now_get_only_their_own` in [backups.rs](../../tests/rights/backups.rs).
