# Truncations grew the nodes

**How it showed.** `an_open_snapshot_does_not_make_nodes_remember_every_segment_since` truncates a table 700 times, and allows 5 MiB of growth in the second half. With [history](../3120-clones-and-past-states.md), one run in seven grew from 17.8 to 24.7 MiB.

**Cause.** Each truncation leaves a past state. So the node's copy of the catalog grows until it moves to its file, and its caches fill. That is a step of about 8 MiB, and it fell into the test's second half.
These are the anonymous MiB of the smallest of three nodes of 64 MiB, from one run of each:

| Truncations | 350 | 525 | 700 | 875 | 1,050 | 1,400 | 2,100 |
|---|---|---|---|---|---|---|---|
| `--history 0` | 16 | 16 | 15 | 16 | 15 | 16 | 16 |
| Default | 16 | 20 | 20 | 22 | 24 | 24 | 24 |

With five times as many columns, it stood at 25 MiB after 50 truncations and at 27 after 600. So the step depends on the bytes, and it ends. We had feared a cost for each state.

**What was done.** Nothing in the product. That test runs without history, with its limits and workload unchanged, and so measures what an open snapshot costs.
`past_states_take_no_memory_once_the_catalogs_caches_are_full` has the same limit under the default settings, with the wide table.
