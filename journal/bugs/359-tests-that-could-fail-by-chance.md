# Tests that could fail by chance

**How they were found.** By reading, and by running the tests on real processes while their nodes were paused at random, or their syncs held up.
With pauses of up to 0.9 seconds, one in ten seconds for each process, all 335 passed. With pauses or syncs of up to 2.5 seconds on an overloaded machine, some failed.

| Test | What it relied on | What it does now |
|---|---|---|
| `alter::no_confirmed_row_is_lost_while_the_key_keeps_changing` (failed) | A change of key fits into writers' pauses of under 300 ms. | The pauses grow while changes lose. Twenty must still win. |
| `identity::a_voter_says_whom_it_waits_for_..` (failed) | The node serves within the launcher's short wait of 10 seconds. | It waits until the node serves. |
| `stopping::a_rolling_restart_..` (failed) | The heir is elected within a second, or the hand-over is not logged. | `open_work_ends_..` stops the node that leads, and requires that another leads while it still runs. |
| `unwell::` (three tests), `monitoring::lost_and_..` | The founder still leads. | They ask which node leads. |
| Five that read a log | A line is written before its statement is answered. | They wait for the line. |
| `browsing::` | A child is never seen between vfork and exec, with its parent's memory. | Such a child is left out. |
| `clones::of_a_node_and_its_clone_..` | A port of 127.0.0.1 that was free stays free. | It uses the cluster's own host. |
| Three of the catalog's | All five voters are chosen when the nodes have started. | They wait for that before they pick a node without a vote. |

Three causes were in the system: [800](800-a-lone-voter-on-a-slow-disk.md), [358](358-a-node-s-last-lines-could-be-lost.md) and [360](360-no-election-on-slow-disks.md).
