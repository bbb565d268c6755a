# A small commit wakes few nodes

**The problem.** On 400 nodes, three transactions a second each insert 50 rows of a series into two tables. Each statement was a stage on all 400 nodes, which took the rows to their owners only to have them sent back for the commit's record.
That was about as many stages on nodes as all joins at 40,000 an hour, and each commit waited for the slowest machine. Then the leader called every node, and each pulled the commit.

| 60 such commits in 20 s, on the model of [4130](4130-long-commits-on-wide-clusters.md) | before, two runs | computed on the coordinator | and fewer announcements |
|---|---|---|---|
| Packets, thousands, of which 11 are the idle cluster's | 157, 157 | 75 | 51 |
| Core-seconds of all, of which 8 are the idle cluster's | 30, 34 | 20.5 | 18.3 |
| The leader's | 1.5, 1.7 | 1.3 | 1.2 |
| Median wait, ms | 41, 57 | 22 | 16 |

All runs include one flush, and some 500 copies of small tables' files that the load before had left to be fetched.

At full size, with other changes beside these and on other machines, the median commit went from 0.25 to 0.14 s at 24,000 joins an hour, and from 0.76 to 0.42 at 40,000. On the calm cluster it went from 0.10 to 0.14.

**Computed on the coordinator.** A write whose query reads nothing stored, and is expected to give at most 8,192 rows, runs as a query. Its answer is then written as a client's rows are.
So a wrong estimate costs a spool and no more. We did not teach the shortcut for `VALUES` about series, since `unnest` of arrays is what drivers send, and that needs the operators.
Smaller clusters keep their plan, as a stage on a few nodes costs little.

**Fewer announcements.** From 32 nodes on, the leader rests 5 ms more for each node while all news is of inlined rows, which is 2.4 seconds in all at 400 nodes. Any other version ends that rest, and so do 64 commits,
since a voter answers only the latest from memory. A statement that needs a version still asks for it at once. So a query on a node that no other has used lately waits one round trip to a voter more often.
