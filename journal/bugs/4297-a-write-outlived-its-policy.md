# An open write outlived its policy

**How it showed.** A transaction added a row. After `DROP POLICY` or `NOBYPASSRLS` had been confirmed, it still committed. In PostgreSQL `DROP POLICY` waits for such a writer.

**Found by** following a lead of [the earlier tests](../3900-where-the-bugs-of-0-10-stand.md).

**Cause.** The commit checked only privileges.

**Fix.** It also compares the policies for each kind of write with those that held then. If a permissive one is gone, a restrictive one is new, or the role is no longer exempt, it fails with 40001. A lone statement is spared, since it can count as earlier than the change. Not covered are writes through views, and a user with `RIGHTS write` whose node has yet to hear that a table without policies has got some.

**Test.** `an_open_write_does_not_commit_once_its_policies_are_stricter`.

**Cost.** A `COMMIT` by a user with `RIGHTS write` calls the leader once more, if it has written to a table with row security. No format changed.
