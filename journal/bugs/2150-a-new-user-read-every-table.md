# A new user read every table

**How it showed.** `CREATE USER name PASSWORD '..'` made a reader of all tables, with only a notice.

Found by: an independent test of the guards.

**Cause.** It kept the meaning that it had before there were grants.

**Fix.** The default is `RIGHTS none`. The catalog and every backup state each user's rights, so existing users keep theirs.

**Test.** `a_new_user_has_only_what_is_granted` in [mod.rs](../../tests/rights/mod.rs).
