# An open UNDROP committed an outdated table

**Found by** independent tests of storage and of sessions.

**How it showed.** One client said `BEGIN; UNDROP TABLE t`. Another brought `t` back, added a row and dropped it. The first committed, and the row was out of reach for good.
In the same way, a user kept a dropped table through `REASSIGN OWNED` and `DROP OWNED`.

**Cause.** The commit asked only whether the hidden table of rows was unchanged, and whether the table existed at that moment.

**Fix.** `Premise::StillDropped`: since the snapshot, nothing has happened to the table's origin, its name, its kept rights or its sequences.
The reverse race was open too, in which the `UNDROP` commits while the `REASSIGN OWNED` is open. That now has `Premise::NothingBroughtBack`. One transaction cannot do the two in that order.

**Tests.** `undrop::an_open_undrop_fails_once_its_table_or_its_name_has_been_used`, `undrop::reassign_owned_and_undrop_fit_one_order`, `undrop::random`.

**Cost.** Two new premises, from cluster version 10 on.
