# A restored view of a system view gained columns

**Found by** an independent test of upgrades.

**How it showed.** A view with `SELECT * FROM shardline.queries` from 0.5 had 18 columns, and 20 after a backup and a restore.

**Cause.** The definition lists a source's columns only if they have changed, and took those of a system view for unchanged.

**Fix.** It always lists them. To compare them with today's would not do, since a later release may restore the backup.

**Test.** `the_definition_of_a_view_keeps_the_columns_that_its_system_view_had`.

**Cost.** Such a definition is longer.
