# The launcher took a proxy for a node that serves

**How it showed.** On a busy machine where a transparent proxy carried all connections, `cluster up` failed once with "the node is unreachable: it hung up". Three more runs passed.

**Found by** a maintainer, who reran the cases of earlier bugs.

**Cause.** The launcher took a node to serve as soon as a connection to its SQL port was accepted. Such a proxy accepts every connection, so the launcher
went on after 20 ms, and asked the first node for an admin before it listened.

**Fix.** The launcher sends PostgreSQL's request for TLS, and waits for the node's yes or no.

**Test.** `a_port_that_accepts_and_hangs_up_is_no_node_that_serves` in [readiness.rs](../../crates/shardline/src/cluster/readiness.rs), which tests the new probe alone. Behind that proxy, with nodes that start half a second late, the old launcher failed and the new one did not.

**Cost.** One more round trip for each node that is started.
