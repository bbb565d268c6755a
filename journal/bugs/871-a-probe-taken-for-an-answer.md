# A test could take a probe for an answer

**How it showed.** `statements_behind_the_busy_thread_do_not_keep_the_cluster_s_tickets` failed once in CI. The nodes' logs pushed its message out of the part of the output that was kept.

**Cause.** **Not confirmed.** The logs show that the second node's query did not fail, which leaves the test's last two assertions. One demanded that a client with a request of 200 KB had received no byte. But a node may send such a client a probe ([entry 325](../325-threads-for-clients.md)) while it reads the request. We found no other way for either to fail. About 160 runs, some with nodes paused at random, did not fail, and 3,000 requests of that size got no probe.

**Fix.** The assertion passes over probes, as the other readers of the raw client do, and fails on any other byte. `.ci/run` runs all suites even after a failure, and ends with the messages of those that failed.

**Test.** Itself.

**Cost.** Nothing that we know of.
