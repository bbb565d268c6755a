# Threads that give way

**Problem.** In a burst on 400 nodes, a short query waited as long as a medium one. [Entry 145](145-precedence.md) had ordered the work within a node, in vain.

**The cause.** A query is a chain of dozens of messages: down and up a tree of three levels for each stage, and again for each exchange's row counts. One thread
on each node both passed these on and worked on rows. While a heavy query runs, 400 such threads queue for 32 cores, so every message waits for a round of the
kernel's scheduler, and every step for the unluckiest of 400 nodes. The queue was in the kernel, where no order within a node could reach it.

To see it without the luck of arrivals, we fired one burst again and again: queries 08, 01 and 09 at once, and short ones in the second after. These are means of four bursts, in seconds,
on a machine that other work kept about a seventh busy. Alone, the four short queries take 0.1, 0.3, 0.25 and 0.01 s, and query 08 takes 1.1.

| | query 02 | 04 | 12 | 18 | 08 (not short) | core-seconds |
|---|---|---|---|---|---|---|
| one thread, and a session for each node (before; three runs) | 2.3 to 2.8 | 2.9 to 3.5 | 2.3 to 2.9 | 0.8 to 1.3 | 3.2 to 3.8 | 88 to 109 |
| one thread, all nodes in one session | 2.3 | 3.7 | 3.1 | 0.9 | 4.0 | 122 |
| threads for messages, short and heavy work, equally nice | 1.3 | 3.1 | 2.0 | 0.65 | 3.8 | 117 |
| niceness 0, 5 and 15, a session for each node | 1.75 | 2.65 | 1.95 | 0.11 | 3.3 | 89 |
| niceness 0, 5 and 15, one session (two runs) | 0.6 | 1.2 to 1.5 | 0.9 to 1.05 | 0.12 to 0.18 | 3.7 to 3.95 | 104 to 110 |
| niceness 0, 8 and 19 | 0.6 | 1.5 | 1.1 | 0.16 | 4.05 | 113 |
| **niceness 0, 0 and 10** (three bursts, as batch threads) | 0.6 | 1.4 | 0.9 | 0.14 | 3.8 | 109 |

We took the gentlest setting that gave the whole gain. Loads, moves, splits and compaction run on the heavy threads too.

**Sessions.** The launcher gave each node a session of its own, to part it from the terminal. Linux shares the cores equally among sessions, and niceness counts only within
one. Now each node has only a process group. That matters where nodes share a machine; with one node on a machine, it should make no difference (only reasoned).

**What it costs.** In one session the same burst takes about a fifth more CPU, so heavy queries wait that much longer. There are three times as many switches between threads,
and the profile shows every function slower alike, so we blame the caches. Medium and heavy queries had that much room under their aims. And any busy program
in the same session now goes before a heavy query.

## What did not help
- Longer time slices (8 to 50 ms, by `sched_setattr`) and batch scheduling, to save those switches: no less CPU.
- The sockets' thread at the niceness of heavy work: 107 core-seconds instead of 110, and short queries up to twice as slow.
- A better guess of what is heavy. Queries 03 and 20 pass for short. Counting a shuffled row ten times caught 20, but also 05, 07 and 13, which then waited 4 to 6 s.

## Not built: ranking by the work done so far
A query could start on the short threads, and move down as it uses CPU. That needs no estimate. This time we ran the model first (one server, the queries'
measured CPU, 20,000 arrivals at 6,000 an hour), and it lost to the estimate that we already had:

| slowest 1%, s | short | medium | heavy |
|---|---|---|---|
| equal turns | 2.2 | 8.1 | 9.5 |
| **by the planner's estimate** | 1.0 | 8.9 | 11.5 |
| moved down after 6, 10 or 16 core-seconds | 1.7, 1.3, 1.7 | 9.7 to 10.9 | 11.6 to 13.1 |
| the estimate, and moved down after 10 | 0.9 | 8.7 | 10.9 |
| by the workload's own labels, which no engine knows | 0.8 | 8.4 | 10.1 |

## Found on the way: one hiccup made a node slow
In a burst, all running queries complain of the same delay, and three complaints were enough to rest a node ([entry 141](141-slow-nodes.md)). On the busy machine 38 sound nodes were rested in 90 s.
Now a node must have held up three queries that ran one after the other, and the same run rested none. That is no full cure: two later runs with an overload rested 30 and 12.

## And a crowd made short queries heavy
At 20,000 an hour, the slowest 1% of short queries waited 156 s, as long as heavy ones. Sixteen that share the cores each run for more than four seconds, so they were taken for heavy ones in disguise,
started again, and sent to the back of the heavy line. Now they have thirty seconds for as long as other short statements keep ending. [1143](1143-earlier-runs-on-one-machine.md) has both runs.
