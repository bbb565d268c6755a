# A manifest without its files

**How it showed.** S3 stored a backup's manifest, and the answer was lost. The tool said that the manifest existed already, failed, and deleted the tables' files. The manifest stayed, so the folder looked like a backup.

**Cause.** The library repeats the conditional write, which finds the object of the first attempt.

**Fix.** Each object gets a random mark in its metadata. After any error the tool reads the mark, and goes on if it is its own. Comparing the bytes would not do: two backups into one folder can write equal files, and the one that fails would delete the other's.

**Test.** `test_a_backup_knows_its_own_objects_when_answers_are_lost` in `test_files.py`.

**Cost.** One more request after an error. If S3 stays unreachable the backup fails, and may leave objects behind. A restore names any file that is missing.
