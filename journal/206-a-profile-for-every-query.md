# A profile for every query, at no cost in bytes

**Problem.** An operator wants the picture of the query that was slow, not of a second run under EXPLAIN ANALYZE. But meters on every
operator add to every node's report, and reports of progress would add messages.

| Option | |
|---|---|
| Meter and report every operator, always | Not built: it adds bytes to each of 400 reports. |
| Keep the planner, and describe its plans when asked | Not built: it holds lists of keys and samples, so the history could not be bounded in bytes. |
| **Describe each stage as it starts, and fill in what the coordinator hears anyway** | Chosen. The counts that end an exchange's streams are its rows, and its bytes were already summed. |

Progress is the share of row groups that the coordinator's own scans have taken. Hashing gives every node like work, so one speaks
for all. It is blind to a straggler, and stays at 1 while a join or a sort works through what was scanned.

**Measured,** on Larkspur at 1 GB and 8 nodes, our crates at opt-level 1 on a busy machine; medians of 5 runs. Describing the stages,
storing the entry and noting the statement for advice took 51 to 227 microseconds. That is at most 0.2% of the CPU of 21 queries, and
0.9% of that of the lookup of one order. The profiles were 4 KB of JSON on average, and 7.7 KB at most.

**What we got wrong.** We bounded what a node keeps and what one reading gathers, but not the readers. 300 of them at once, on nodes of
128 MiB, ran into the backstop and failed with 53200. Now four read at a time. A reader counts for only two seconds after it has
its rows, or four endless ones could keep anybody from finding and canceling them.
