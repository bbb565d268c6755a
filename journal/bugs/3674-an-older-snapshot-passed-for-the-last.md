# An older snapshot passed for the last

**Found by** an independent test of the operator's tools.

**Symptom.** In S3, a missing marker hid a whole increment. A reader who may not list the folder got the first snapshot after a gap in the numbers. `load` of a table's folder gave the first night's rows. An increment that failed left an empty folder, which stopped every restore.

**Cause.** A listing in S3 gave the last part of each key, and so no folders. Without a listing, any error ended the search. `load` looked only at the manifest beside the folder.

**Fix.** Listings give folders. Without a listing the last snapshot is unknown, since S3 answers 403 both for what is missing and for what is forbidden: the restore lists the times that it found, and needs `--at`. `load` refuses a folder whose table has other rows in the last snapshot. A failed increment removes its folders.

**Test.** `test_the_last_snapshot_of_a_backup_is_known_or_the_restore_fails` in tests/clients/test_files.py; `a_folder_that_a_later_snapshot_has_outdated_is_not_loaded` and `an_increment_that_fails_leaves_the_snapshot_before_it_the_last` in tests/whole_backups.rs.

**Cost.** A restore without the right to list needs `--at`.
