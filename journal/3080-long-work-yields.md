# Long work yields to queries

**Problem.** Beside two rebuilds, the analysts' slowest 1% waited 3.6 times as long as alone. The aim is twice at most, while the rebuilds keep half of their speed, also within one role.

## What the analysts waited for

The Night workload at 1 GB, on 16 nodes of 256 MiB and one thread. One analyst asked its 16 queries, and was busy a third of the time. Two clients of the same role kept rebuilding tables.
For each query I took its time in the queue, its spills and its CPU time, and for each group of threads the kernel's figures.

| Suspect | At a812e062 |
|---|---|
| The queue | At most 20 ms |
| Memory | No query spilled |
| The queries' own CPU time | A tenth to a half more |
| **A core** | Queries took up to 48 times as long. With the rebuilds alone, the `short` threads used 2.0 cores and the `heavy` ones 0.95 |

I had guessed that equal turns were the cause: three statements, so three times. But **the rebuilds ran as short statements**, at ten times the priority of the analysts' heavy queries.
The planner counted the rows that operators handle, and nothing for writing them. To copy a table of 40 columns was as cheap as to count it.
A written value costs about 0.1 µs, so each now counts as a row. Equal turns are the second cause, and the only one at a scale where the rebuilds were heavy anyway.

## Who goes first among heavy statements

| Option (all reasoned) | Verdict |
|---|---|
| Long work is a tenant of its own | Half each, so the analysts wait twice as long at best, and a user gains a share by starting a write. |
| A third pool of threads, nicer still | The kernel would preempt at once, also between nodes of one machine. But it knows no groups' weights, and a running query cannot change its pool. |
| A larger credit for tenants that were idle | It does nothing within one role, and one analyst's burst would stop another's query. |
| Strict priority | A stream of queries would stop the night. |
| **Queries get a bounded lead, which long work takes back** | Chosen (`memory/src/background.rs`). Analysts who leave half of the time are served as if alone. Those who never pause get half. |

A statement waits for a lead of one second plus its own work so far. With a fixed ten seconds, a write of a fifth of a second could have waited ten.

The queue was no cause at this scale, but by its rules it is one at a larger. Two rebuilds that each claim half of the room kept a large query of their own role waiting until one had ended, and four took all tickets.
So a heavy write now says that it is one (`Room::Background`). That part is shown only by the queue's unit tests.

## Measured

**The machine was crowded, and each line is one run of one or two rounds of the 16 queries.** So the slowest 1% is the slowest query, and ratios below one are noise.
The nodes were pinned to four cores (six in the first run), of which they got one to four. Old and new builds alternated. The rebuilds were a join of five tables and a copy of a wide table.

| nodes | build | slowest query, times alone | all 16, times alone | speed of the two rebuilds |
|---|---|---|---|---|
| 16 | a812e062 | 6.0 | 9.9 | 0.67, 0.91 |
| 16 | new | 1.5 | 1.9 | 0.81, 0.52 |
| 4 | a812e062 | 12.0 | 8.5 | 0.66, 0.87 |
| 4 | new | 1.1 | 1.1 | 0.60, 0.56 |
| 16 | a812e062 | 5.8 | 8.3 | 1.11, 0.91 |
| 16 | new | 0.8 | 0.9 | 0.56, 0.49 |

The two changes were not measured apart. On four nodes the queries did spill beside the rebuilds, up to 200 MB with either build.

**With all seven of the night's statements, the aim was missed.** `shardline bench --workload night --gb 0.3 --threads 1 --memory 256MiB --beside night`, with all answers right:

| nodes | median | slowest 1% | speed of the night |
|---|---|---|---|
| 2 | 2.85 | 7.4 | 0.46 |
| 1 | 1.40 | 2.2 | 0.47 |

On two nodes the `MERGE` and the `UPDATE` still ran as short statements. The `MERGE` was expected to handle 866,000 rows on a thread, and took 0.5 s of it, which is ten times what a short statement should.
Two of them at once probably stopped the analyst's heavy query for those seconds. On one node the estimate is twice as large, and so above the limit.

## Open

- Compaction, the network and the disk have no priorities, and memory is still shared equally.
- A write whose estimate is too low still runs as a short statement, until others wait for its ticket. The wide rows that a `MERGE` or an `UPDATE` reads and writes again need their price.
  Better still, a short statement would move to the heavy threads once it has used its time.
