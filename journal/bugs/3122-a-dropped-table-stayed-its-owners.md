# A dropped table stayed its owner's

**Symptom.** After `REASSIGN OWNED BY ann TO keeper` and `DROP OWNED BY ann`, she could still read her dropped tables as of an earlier time, and erase them with `PURGE`. An independent test found this before any release had it.

**Cause.** The rights on a dropped table are those of its last definition, which is stored beside its past state. Both statements go through the live objects only.

**Fix.** Each also commits `Change::Disown`, for which the catalog rewrites those definitions. It cannot be a list from the statement's snapshot, since `DROP OWNED` drops tables in the same commit.

**Test.** `a_role_that_gives_up_what_it_owns_gives_up_its_dropped_tables_too` in [past_states.rs](../../tests/past_states.rs).
