# A backup's folder, loaded unchecked

Found by: an independent tester of the operator's tools.

**How it showed.** The documented way to get one table back is to `load` its folder. With one flipped bit in the file, 17 of 20 such loads succeeded with rows that the table never had.

**Cause.** A backup's checksums are in its manifest, which only `restore` read.

**Fix.** If a file's folder is named like that of a saved table, `load` looks for a manifest beside that folder. It checks the files against it before it loads any, refuses one that is not listed,
and refuses a folder from which one is missing. Another program's `manifest.json`, or one that may not be read, is passed over.

**The first attempt** was broken by a second tester. It knew a manifest by a key near its end, and so missed one that was cut short, and it looked only where links lead, and so missed a folder that was a link out of the backup.
It also refused a folder that merely had a link to one saved file. The test has these cases now.

**Not done.** The files of an export, and those that are copied out of a backup, are plain Parquet or CSV, and have no checksums.

**Test.** `a_load_of_a_backups_folder_checks_its_files` in [backup.rs](../../tests/backup.rs). It failed before.

**Cost.** Such a load reads its files twice, as a restore does. A load from a folder with a name like `2024-01` looks for one more file. No format changed.
