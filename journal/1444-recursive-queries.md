# Recursion is a loop of the planner, not an operator

| Option | Cost |
|---|---|
| An operator that loops on one node | every table of the recursive term must be gathered there |
| A loop within a distributed stage | exchanges that reopen, a vote after each round, and one plan for a frontier of one row or of millions |
| **Each round is a stage or a few** | a stage's latency for each round |

The planner already holds a result, hears its size, and plans the rest again. So each round is planned as a small query whose input is the result held by the one before.
A frontier of a few rows comes back with its measurement, and goes out within the next plan, where it prunes scans. A large one stays where it is, and spills.
The executor and the wire format did not change, and a failure restarts the attempt as for any query.

The rounds' results are merged eight at a time, so a plan reads a few dozen at most. `UNION` is a `DISTINCT` and an anti join with all rows so far.

What it costs: each round scans and hashes its tables again, and under `UNION` reads all earlier rows. PostgreSQL computes rows as they are fetched, so that
a `LIMIT` ends an endless recursion. Here that fails with 54001 after 10,000 rounds.

| three nodes on a busy machine, one run each | rounds | s |
|---|---|---|
| counting to 1,000 | 1,000 | 0.5 |
| the same under `UNION` | 1,000 | 3.3 |
| a chain through a table, one row at a time | 2,000 | 6.9 |
| counting to 9,999 | 9,999 | 23 |
| a binary tree of 16.8 million rows, on nodes of 64 MiB | 24 | 1.8 |

So it suits wide and shallow recursions. An attempt keeps every stage's state until it ends, about 7 KB each, and late rounds are slower than early ones.
On nodes of 64 MiB the endless recursion got 53200 before the limit, and the node stayed at 55 MiB.
