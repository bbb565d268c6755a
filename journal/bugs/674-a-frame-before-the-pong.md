# A frame before the pong

**How it showed.** After [428](428-two-clusters-from-one-directory.md), `strangers_are_never_answered_and_keep_no_node_out` failed in every run.

**Cause.** The test spells out the protocol a second time, and took a pong for a node's first frame. The lineage now goes before it. The test of a mad member took the lineage's bytes for windows, and so could send ahead of them.

**Fix.** Both tests now require the lineage's frame, and then read on as before. No limit, timing or workload changed, and the system did not.
