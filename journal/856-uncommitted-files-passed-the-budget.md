# The lists of uncommitted files took nodes past their budget

**How it showed.** Four transactions on four of five nodes of 128 MiB each wrote 10,000 files of a wide table, and then counted its rows. A node held 147 MiB, and all four got 53200.

**Found by** an independent tester of the query and write paths.

**Cause.** Every stage sends every node the listings of the uncommitted segments that it reads. Each had the bounds of up to 32 columns, about a kilobyte. Their limit holds for each coordinator, but a node hears from all of them.
It reserved nothing for the listings, and copied them twice on a thread that cannot wait for memory.

**Fix.** They are sent without their bounds. A node keeps one copy, in the statement's account, and refuses a long list with 53200 before it copies it if it has no room. The same run now peaks at 75 MiB, and all four counts are right.

**Test.** `transactions::a_transaction_that_reads_its_own_files_sends_each_node_little_about_them`. Before, 475 KB were sent, and its limit is 80. The refusal has no test.

**Cost.** A node other than the coordinator must read the index of an uncommitted segment before it can skip it. That was not measured. No format changed: a summary could always have fewer bounds than its table has columns.
