# Who goes first on a node

**Problem.** At 6,000 queries an hour on 400 nodes, the slowest 1% of short queries waited 5.4 s, and of medium ones 12.7 s. The aims are 2 and 8.
Alone they take 0.4 and 2 s at most. Every query keeps all nodes busy, and a node's thread gives each the same turns.

**The idea.** Let the oldest query go first, but count the work that it has had against its age, times a factor. That needs no estimate, and no message.

| | slowest 1% in seconds: short | medium | heavy |
|---|---|---|---|
| *A model: one server, the queries' measured CPU times, 20,000 arrivals* | | | |
| equal turns | 1.6 | 5.6 | 6.6 |
| strictly the oldest first | 2.9 | 3.5 | 3.3 |
| factor 4 | 1.6 | 5.5 | 7.1 |
| factor 8 | 1.3 | 7.4 | 8.9 |
| *The cluster: the same 279 queries in 150 s, one run each, on a busy machine* | | | |
| **equal turns** | 3.9 | 4.1 | 6.5 |
| factor 5 (`b5c7d97`) | 4.3 | 14.9 | 7.5 |

We removed it. The model, which we should have run before writing the code, says that no order helps one class without hurting another as much. It also
says that equal turns could meet the aims, so the loss is elsewhere. One noisy pair of runs cannot show that precedence is worse, only that it is no cure.

## One node got a third of a shuffle
The longest wait was query 20's. Its plan fetched reviews by customer, and sent 4.7 of 15 million rows to the node of the one large reseller. That
took over a second on an idle machine, and every other query needs that node too.

The planner prices the busiest node, but took every key of a DISTINCT or a GROUP BY to be no longer hot afterwards. That holds for one key, and not when
other keys split its rows. With that mended, query 20 shuffles both sides, and its busiest node gets 76 thousand rows. **It moves 161 MB instead of 90.**
We took that trade: the old plan put about 20 MB on one link, which is six seconds at 25 Mbit/s.

The same 672 arrivals then gave 3.0, 3.8 and 5.8 s, but on a quieter machine than before, so not all of that gain is this change's. Short queries still miss their aim.
[Entry 146](146-threads-that-give-way.md) found the cause.
