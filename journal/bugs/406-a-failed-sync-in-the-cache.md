# A failed sync was believed from the cache

**How it showed.** Each voter's disk failed one sync, at different times. After the next reboot most catalogs were damaged.

**Cause.** Linux keeps such pages in its cache and marks them clean. The voter opened the file again, found it sound, and built on pages that were not on the disk.

**Fix.** Every open writes all pages that are not zero again, in place, and syncs them. A file that gives errors for reads at three opens in a row counts as damaged.

**Test.** `simulation`: `what_was_written_before_a_failed_sync_is_written_again_before_it_is_believed`. Its disks can now fail a sync as Linux does.

**Cost.** Each start of a voter reads and writes its whole file once more. The time was not measured.
