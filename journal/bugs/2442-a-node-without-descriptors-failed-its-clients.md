# A node without file descriptors failed its own clients

**Found by** a soak test, as error 53000 while one node could open no file.

**Wrong guess.** That statements on other nodes failed. In our runs all errors went to that node's own clients: commits, and a query on a replicated table.

**Cause.** A coordinator opens files itself in three places: to compare deleted rows at a commit, to read a replicated table, and to keep the rows of a `COPY` for another attempt. Each had a way around a full disk, but around no other failure.

**Fix.** One test, `Error::is_local_to_files`, stands in all three. It covers a full disk, a lack of descriptors and an I/O error.

**Test.** [few_descriptors.rs](../../tests/few_descriptors.rs), which fails on 2c573293, and for the rows of a `COPY`, a unit test in `coordinator/src/replay.rs`.

**Cost.** None without a fault. Such a node still cannot make new connections, and a `COPY` still keeps only a quarter of its node's memory for queries, and fails if it must spill for a slow receiver ([2445](2445-a-long-copy-stayed-on-its-full-disk.md)).
