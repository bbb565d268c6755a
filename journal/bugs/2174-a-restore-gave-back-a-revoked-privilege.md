# A restore gave back a privilege that was revoked

**How it showed.** A table that was restored into a cluster with default privileges could be read by roles that its backup does not name.

Found by: an independent test of backups.

**Cause.** The new table took those privileges, and the backup revokes only from PUBLIC and the owner.

**Fix.** In a restore, `OWNER TO` first clears a new object's grants. Every backup begins an object's rights with it, so this also holds for those that exist.

**Test.** `a_restore_grants_nothing_by_the_clusters_default_privileges` in [backups.rs](../../tests/rights/backups.rs).
