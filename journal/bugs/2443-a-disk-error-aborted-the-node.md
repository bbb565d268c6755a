# A disk error aborted the node

**Found by** a soak test. With a catalog too large for memory, nodes whose disks gave I/O errors ended by SIGABRT, four times of four.

**Cause.** A node that cannot read its copy of the catalog must stop, and did so by `abort`. To an operator that looks like a crash, and it may write a core dump, with users' rows and the cluster's secret.

**Fix.** It logs the cause as before, and ends with status 1, like any node that cannot go on.

**Test.** `a_copy_that_cannot_be_read_ends_the_process_with_status_1` in `catalog-copy`.

**Cost.** None.
