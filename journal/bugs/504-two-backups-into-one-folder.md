# Two backups into one folder

**How it showed.** The second of two backups into one folder said "Saved". The first was then stopped, and deleted the second's manifest.

**Cause.** Each only looked whether the place was free. Files then replaced whatever had their names, and a failure deleted by name.

**Fix.** A file gets its name only if that is free: by a hard link, or by a conditional write in S3. Only files that got their names so are deleted. The
manifest is written last, so at most one of two backups succeeds. A file that claims the whole folder was not needed, and would outlive a killed backup.

**Test.** `restores::of_two_that_write_to_one_place_..`.

**Cost.** S3 must support `If-None-Match`. An upload in parts cannot be conditional with our library, so an empty object claims its name just before it completes.
The same goes for a file system without hard links. A writer that is killed in that moment leaves an empty file.
