# A large catalog on a disk whose reads hang

**How it showed.** While reads of its copy of a catalog over 4 MiB hung, a node's own statements got neither an answer nor an error ([624](624-a-large-catalog-on-a-disk-that-hangs.md)).

**Cause.** The session thread read the pages itself. It could not give such a read up, since after an error redb reads nothing more.

**Fix.** The helper thread reads the page. A session thread that stops waiting unwinds, as binding does when it is canceled, and the statement's watch turns that into the error. redb sees no error,
and a read transaction holds no lock at that point that could be poisoned. The wait is looked at ten times a second, where it was once.

**Test.** `hung_files::a_statement_that_reads_a_large_catalog_from_a_disk_that_hangs_gets_an_error`. It now also asks for `statement_timeout`, `pg_catalog`, and a sound copy after the disk has recovered.

**Cost.** Two switches of threads for each page that a session reads from that file, which was not timed. A catalog of up to 4 MiB has none. A new version of redb must be checked for locks around its reads.
