# Truncations grew the nodes

**How it showed.** `an_open_snapshot_does_not_make_nodes_remember_every_segment_since` truncates a table 700 times, and allows 5 MiB of growth in the second half. Since [history](../3120-clones-and-past-states.md) came, it passed in two runs of CI and four of its own. In one it grew from 17.8 to 24.7 MiB.

**Cause.** Not proved. Each truncation now leaves a past state, whose definition and listings every node reads into its caches.

**What was done.** The test runs without history, so it measures what it did before: what an open snapshot costs. Its limits and workload are unchanged. **That mends nothing under the default settings.** What past states cost in memory is still to be measured and tested.
