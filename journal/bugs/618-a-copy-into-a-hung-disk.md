# A COPY into a node whose disk hangs never ended

**How it showed.** It got neither an answer nor an error until the disk thawed.

**Cause.** The write did fail. But the connection learned that only from its queue of rows being closed, and the queue's other end was held by a worker that was stuck in a call on the disk.

**Fix.** Whoever pushes rows also watches for the end of the write.

**Test.** `hung_files::a_copy_into_a_node_whose_disk_hangs_fails_and_saves_nothing`.

**Cost.** None.
