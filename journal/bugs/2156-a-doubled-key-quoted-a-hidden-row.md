# A doubled key quoted a hidden row

**How it showed.** The detail of 23505 had the values of a row that a policy hid.

Found by: an independent test of the guards.

**Cause.** The detail was left out only without the SELECT privilege.

**Fix.** It is left out once a transaction has changed a table whose policies hold for it. So is that of the 40001 for a key that another transaction has added.

**Test.** `a_doubled_key_of_hidden_rows_is_not_quoted` in [other_names.rs](../../tests/rights/other_names.rs).
