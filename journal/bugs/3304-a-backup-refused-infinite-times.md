# A backup refused a table with an infinite time

**Symptom.** `shardline backup` failed with "date out of range (22008)" for a table that held `infinity`. It never was in a release.

**Cause.** COPY's format `columns` copies dates and timestamps as they are in memory, and its reader checks them as foreign
values. So our own form of infinity (journal 3302) was written, and only the foreign form was accepted.

**Fix.** The writer translates it, as those of Arrow and Parquet do. `lake::infinite_times_go_to_files_and_backups_and_come_back`
found it, and guards it.
