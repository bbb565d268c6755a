# Replacing a spare state stopped the catalog for good

**Who found it.** An independent test of the fixes in this release. It was never released.

**How it showed.** A transaction cloned a table as of its spare state, and repaired the table from the clone. All voters stopped at its commit, and at every replay.

**Cause.** The new spare dropped the old one between the check of the commit and its writing. The pass that writes was then refused, which counted as an error of the disk. Until then, the versions in between had only ever added something.

**Fix.** The old spare is dropped after the commit. And whenever a version has come in between, the pass that writes is first rehearsed, so a refusal there is an ordinary 40001.

**Test.** `the_newest_large_change_of_a_small_table_can_be_undone_after_any_number_of_edits`.

**Cost.** A commit that keeps a state reads its own changes three times instead of twice.
