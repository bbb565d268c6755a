# Users with many memberships could not be restored

**Found by** an independent test of backups.

**Symptom.** A backup with twelve users in 400 groups each passed `--check`, and its restore failed with 53200.

**Cause.** Each membership is a change that holds the whole role twice, and all are kept until the commit.

**Fix.** A change to a role takes the place of the one before it, if it follows from that. So old backups are helped too. One `GRANT` for all of a user's groups was tried first, and did not help: it also makes a change for each.

**Test.** `users_with_hundreds_of_memberships_come_back` in tests/rights/backups.rs.

**Cost.** None. The time still grows with the square of the roles.
