# An export has its name only once it is whole

**The problem.** An export to S3 of more than 10 MiB claimed its name with an empty object, and then completed its upload. Killed in between, it left that object, and
`load --truncate` of it emptied a table with status 0. Reading showed two more of the kind. On a file system without hard links an empty file claimed the name likewise.
And a killed export to a folder left its first files, which loaded as if they were all.

**One file.** S3 takes `If-None-Match` at the end of an upload in parts. `object_store` cannot ask for it, so our HTTP client adds the header. Without hard links, a hidden lock file
keeps rivals out between looking and renaming. The alternative was to claim the name with bytes that are no data. A CSV reader takes nearly anything for a header, so that would not have helped.

**A folder.**

| Option | Why not, or at what price |
|---|---|
| Rename the folder | S3 cannot, and on a disk the destination may be a mount point |
| `_SUCCESS`, written last | Its absence proves nothing, since other programs' folders lack it too |
| `part-1-of-7` | An upload's key is fixed at its start, before the count is known |
| Name the files from the last to the first, and refuse a folder without the first | Needs no delete, but only our loader would notice |
| **Name all files at the end, beside a marker that is then deleted** | Chosen. It needs the right to delete |

The marker is named like data, so that other readers stumble over it as well. A backup only warns if it cannot delete it: buckets for backups often allow no deletes, and a restore goes by the manifest.

**Cost.** A killed export now leaves all its bytes in hidden files or incomplete uploads, where it left one file's. Nothing was timed. S3's behaviour was tested against moto only.
