# A second write outlived NOBYPASSRLS

**How it showed.** A transaction wrote, gained `BYPASSRLS` or a role, wrote a row that only this allowed, and lost it again. It still committed.

**Found by** an independent test of fixes.

**Cause.** Only the first write of each kind to a table was remembered, with the policies and the role as they were then.

**Fix.** A later write is remembered too, unless an earlier one had policies that were at least as loose.
The needless 40001 after a `DELETE` of no rows stays, since writes are noted before they run.

**Test.** `a_later_write_does_not_outlive_the_looser_policies_that_only_it_had`.

**Cost.** None. No format changed.
