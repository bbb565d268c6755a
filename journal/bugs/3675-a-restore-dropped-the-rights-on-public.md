# A restore dropped the rights on the schema public

**Found by** an independent test of the operator's tools.

**Symptom.** A restore said that it had succeeded, and `public` had a new cluster's grants, so a role that was shut out could read. It happened with 60 grantees, and for about one count of tables in 16.

**Cause.** Such changes wait for the commit that publishes the restore, and are handed from piece to piece. A new piece has no snapshot, and without one they were not recognised as waiting. They stayed in a piece without an intent, whose commit does nothing.

**Fix.** A piece without a snapshot can only have changes that were waiting, so all go on waiting. They no longer count toward a piece's size.

**Test.** `the_rights_on_public_come_back_however_the_restore_is_cut_into_pieces` in tests/whole_backups.rs.

**Cost.** None.
