# Ordinary statements stopped every backup

**Found by** an independent test of the operator's tools.

**Symptom.** After `GRANT INSERT, .. ON a_table, a_sequence`, or after storing a column of `pg_index`, every backup failed. `--check` refused a sound increment after `SET NOT NULL`.

**Cause.** The sequence kept privileges that it cannot have. `int2vector` could be stored but not declared. The check tested rows that the increment lists as gone.

**Fix.** A sequence gets only its own privileges, as in PostgreSQL, and a backup leaves out any others that were stored. A column of `int2vector` is refused, and a backup names a table that has one. The check leaves `NOT NULL` to the saved rows' origin where rows are skipped.

**Test.** `sequences_and_types_keep_their_rights_without_views`, `a_column_that_no_backup_could_declare_is_refused` and `a_folder_that_a_later_snapshot_has_outdated_is_not_loaded` in tests/whole_backups.rs.

**Cost.** None.
