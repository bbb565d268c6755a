# Inlined rows ate the disks' reserve

**How it showed.** On three disks of 200 MB that already refused files, small INSERTs went on until no byte was left. Raft stopped, and even `DROP TABLE` failed.

**Found by** an independent tester, before any release.

**Cause.** Inlined rows are written as part of the catalog, which may use the reserve. Their bounds were larger than it, and the flush had no room either.

**Fix.** A commit writes files while a voter is known to be full, or while its coordinator's disk is within 64 MiB of the reserve. Both come from the probe of the disk, so they lag by about three seconds.

**Test.** `inlining_ends_before_the_disks_reserve` in [inlining](../../tests/inlining.rs).
