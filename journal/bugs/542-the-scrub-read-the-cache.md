# The scrub read the cache

**How it showed.** A file rotted on one disk after the other, many scrubs apart, and a reboot lost the table.

**Cause.** Checksums were computed from the kernel's cache.

**Fix.** Whatever vouches for a file first tells the kernel to forget it (`POSIX_FADV_DONTNEED`). Other systems than Linux still read the cache.
A node that is out of file descriptors no longer reports the file as lost.

**Test.** `copies::the_scrub_reads_the_disk_and_not_the_cache`.

**Cost.** Each check reads the disk. A query that reads the file at that moment does so too.
