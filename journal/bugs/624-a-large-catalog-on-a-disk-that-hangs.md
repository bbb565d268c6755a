# Open: a large catalog on a disk whose reads hang

**How it shows.** A node keeps 4 MiB of its copy of the catalog in memory, and the rest in a file. While reads of that file hang, a statement that needs one gets neither
an answer nor an error, and holds its session thread.

**Cause.** Binding reads the catalog without waiting, on the session's own thread.

**What was done.** These reads are counted like those of segments ([617](617-reads-that-hang.md)), so the node is found unwell, fails `/ready`, and others go around it.

**Why it is open.** The helper that serves spill files ([619](619-an-answer-in-a-spill-file-that-hangs.md)) could make the read, but giving up would be an I/O error inside redb, and an error from that store
stops the node. The helper would have to make the whole lookup instead, and every reader of a snapshot be able to fail. That was reasoned, and not tried.

**Test.** `hung_files::a_statement_that_reads_a_large_catalog_from_a_disk_that_hangs_gets_an_error`, which is expected to fail.
