# Statements that grow while they are planned

**Problem.** The backstop looks between batches, and binding and planning have none. We sent 39 short, hostile statements to a node of 128 MiB and
sampled it from outside. Eleven passed 600 MiB, where we killed the node: 30 subqueries or views that each read a column twice, a long `IN` list above a union of 300 tables,
a 100 KB literal that is compared 2,000 times. The suspects were innocent: a 40-way self-join took 10 MiB, and 150 scalar subqueries 20.

| Option | |
|---|---|
| A limit in each rewrite that copies | Reasoned about. The eleven came from half a dozen places, and we would not have found the last. |
| Ask the kernel while planning | Reasoned about. Alone, it cannot tell whose memory it is, so it would stop innocent statements. |
| **Count what the thread allocates** | Planning never waits, so jemalloc's two counters for the thread are that statement's. Whatever makes an expression, a column or a plan looks at them. |

A quarter of the budget is refused with 54001. From 512 KiB on, the kernel must also show room for two more copies, or it is 53200. The stop unwinds, so no
rewrite returns a `Result`, and cancel requests and timeouts use the same path. Doubling expressions are also cured: one that would grow by 1,000 parts is not
moved, and those statements now answer in 10 MiB.

**What that did not cure**, in MiB:

| | before | after | cause, and what changed |
|---|---|---|---|
| one long value selected 1,500 times | over 600 | refused | We guessed planning, and were wrong: the columns shared one array until they were sent. Repeats now count as computed. |
| 12 unions of 1,400 counts at once | 150 | 85 | All of a stage's operators start at once. A large stage reserves for them first. |
| 12 times 140 correlated subqueries | 141 | 98 | Counting operators was not enough; their columns count too. |
| COPY of 300 columns into 1,600 shards | 184 | 47 | Each segment's bounds of every column went through Raft. The catalog now keeps those of the first 32. |
| the same with 1,500 columns | 150 | 83 | That was after a first try, which left out only the ranges and kept three bytes a column. |
| COPY of 1,500 columns on 32 nodes | 230 | 85 | The children's statistics arrived together. Columns after the 100th get coarse sketches. |

Narrow rows and rows of 500 KB had never been a problem: 30 and 38 MiB on the coordinator of 400 nodes. A crowd of huge statements is mostly refused, not queued.
