# A dashboard that counted as heavy

**The problem.** At 1,000 joins and 200 commits a second, the slowest 1% of the joins waited 0.074 s with 5 GB and 0.38 s with 11 GB. The CPU for each join had risen by only a quarter.

**How we knew.** At 11 GB and 300 joins a second, on a machine that other programs kept full, eleven shapes had a median of 0.03 to 0.08 s. The twelfth, three_weeks, had 8.4 s. At 3 GB it had been little slower than the others.
The profile at 11 GB had 17% of its samples on the `heavy` threads, and the one at 3 GB had none.

**The cause.** A statement is heavy if its plan expects over a million rows for each thread. The plan has the scan of `line_items` deliver the whole table, which is 1.8 million rows on each node.
In fact the join above gives that scan the range of its keys and a runtime filter, and it delivers one row in fifty. So a query of a few milliseconds on each node ran at a niceness of 10,
where it gets a tenth of any core that a lookup wants. It is one join in twenty, so the slowest 1% of all joins was the slowest fifth of this one.

| option | verdict |
|---|---|
| A higher limit | It moves the same cliff to a larger size, and lets real scans of millions of rows hold up lookups |
| Every statement begins as short, and gives way later | Giving way starts it again, and is asked only after four seconds |
| Remember what a shape took last time | It knows of pruning too. But it needs state on each node, and fresh literals can change the work a thousandfold. Not built |
| **Leave out the rows that a runtime filter is expected to drop** | Chosen (`planner/src/stages/dropped.rs`). They still count a quarter each, as all rows do that a scan passes over |

Only admission uses the new figure. The choice of a replica group keeps the old one, which its limits were measured with.

**The gain.** At 11 GB the dashboards' share on the heavy threads fell to under 1% of the samples. **The slowest 1% was not measured again on a quiet machine**, and on the busy one it was seconds with either build.
By the estimates, the cliff is now near 30 GB on such a cluster. The planner does not know that the range of keys also rules out row groups, since statistics say nothing of order.

**What it costs elsewhere.** These queries now hold short tickets. While a node is silent, fifty a second take all 64 of them within two seconds, and lookups are left with their node's credit.
So that credit now grows with the node's memory, from 3 readers to at most 16. This follows from the arithmetic, and was not measured by itself.

**A wrong guess.** We took the tail for a result of full cores, and looked for it in the CPU of lookups ([1761](1761-cheaper-lookups-among-inlined-rows.md)).

**The first seconds** are another matter. A run of 25 s from a fresh start had a slowest 1% of 2 to 5 s, with or without derived tables. The first 3,000 joins alone take 21 ms each.
An eighth of that builds indexes, and another eighth is scans. Each of the three replicas builds its own. Nothing was changed for that.
