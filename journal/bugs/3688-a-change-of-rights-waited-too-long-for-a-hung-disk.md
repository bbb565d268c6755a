# A change of rights waited too long for a hung disk

**Found by** the check of the promises, in CI.

**Symptom.** `DROP USER` on a node whose disk hung got its error after 20.03 seconds, where 20 are promised. No release had this: it came with [the sync of the audit record](3609-the-audit-record-lost-confirmed-grants.md).

**Cause.** That sync waited for the statement's whole deadline, which is for the catalog. A node gives up on its own disk after 14 seconds. The first run that showed it was on crowded cores, and it was wrongly put down to those.

**Fix.** The sync waits for those 14 seconds at most.

**Test.** `a_change_of_rights_waits_for_its_own_disk_no_longer_than_other_statements` in tests/hung_files.rs, and the check.

**Cost.** None.
