# A full disk could not read a narrow table

**How it showed.** By reading. A node reads a narrow table from its cache, and fetches the file at its first query. If its disk was full, the attempt failed, and with full disks everywhere so did the query.

**Fix.** Such a node fetches the file into reserved memory, where it stays for ten seconds and while scans have it open (`shards/src/without_disk.rs`). A narrow table has at most 4 MiB.
Writing it into the disk's reserve was simpler, but that is the catalog's, and a disk may have no byte left at all.

**Test.** `a_narrow_table_is_read_although_no_disk_can_cache_it`.
