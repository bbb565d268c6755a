# A short statement that runs long moves to the heavy threads

**Problem.** Beside all of the night's statements, analysts' slowest 1% waited 2.2 and 7.4 times as long ([3080](3080-long-work-yields.md)). A wide `MERGE` passed for short, and then ran for half a second at ten times the priority of their heavy queries.

| Option | Verdict |
|---|---|
| Price wide rows in `MERGE` and `UPDATE` | It mends one estimate. Any other that is too low does the same. |
| Start the statement again as a heavy one | The coordinator would have to hear of each node's CPU time, and the work so far is lost. |
| Make the short thread nicer during such a turn | A process without privileges cannot undo that, and the tenants' turns would not count it. |
| **Move its tasks** | Chosen. A task is a boxed future that may run on any thread. So it is handed to the heavy pool between two turns, and its old task waits for it there. |

Each node decides alone, from the CPU time of the statement's turns: 50 ms of each thread for a write, and a second for a query. A write then is long work at once, and a query after ten seconds, as any heavy one.
No message changes. So other nodes than its coordinator do not know whose it is, and there all such statements are one tenant of the default weight.
It keeps its short ticket, until others wait for that. It keeps no work and leaves no slow node, as before.

A query first had 200 ms. But one that is rightly short comes near that on a slow machine, and in a crowd of short statements it would then get a tenth of a core.

The cost is two readings of the clock in each turn of a short statement.

**Measured**, once, with the command of 3080 on two nodes and phases of 15 seconds, at a load of 160 to 270. The slowest of 19 queries waited 2.29 times as long as alone, and the writers kept 0.50 of their speed. All answers were right.
3080 had 7.4 and 0.46, on another day. A run of the old build, and a second of the new, did not end in their time. So the gain is likely but not proved, and the aim of 2 is missed.
