# A restored table refused a second key

**How it showed.** A table without a DISTRIBUTED clause takes any key. Its restore did not.

Found by: an independent test of backups.

**Cause.** The backup declared the distribution that had only been implied.

**Fix.** It adds the word `IMPLIED`. Leaving the clause out would not do, since `LIKE` and dropped keys leave distributions that the columns do not imply.

**Test.** `a_distribution_stays_undeclared` in [restored_behaviour.rs](../../tests/restored_behaviour.rs).
