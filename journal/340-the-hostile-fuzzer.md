# A fuzzer that judges what a statement costs

**Problem.** Outside tests broke the memory budget in ten ways and stalled the cluster in three. Our fuzzers had found none of them: one compared
answers on small data, and the other sent garbage, which is rejected long before it can cost anything. All thirteen were *valid* requests of an extreme size.

## How to find the sizes that hurt

| Option | |
|---|---|
| Random sizes | Reasoned. Most are either harmless or refused at once. |
| Sizes taken from the engine's limits | Reasoned. The fuzzer would know only the limits that we had thought of, which was the trouble. |
| **Start too large, and shrink by 0.7 until the node stops refusing** | It finds any limit, also one that is added later. A refusal is quick, so the search costs little. |

Functions come from the registry, so a new one is attacked unasked. Statements come from about 140 templates in a text file. `--check-templates` runs
each at its smallest, because a template that is always a syntax error attacks nothing: three of the first ones were, by mistake.

## How to tell that a node has stopped

An answer to the cancel proves nothing, since the finding was work that outlived its client. So the fuzzer reads the processes' CPU time until they are quiet.
By the clock alone, a node that waited for a core would be blamed. By CPU time alone, eight threads would pass a second within an eighth of one. It takes the lesser.

Review found that our first version could miss a breach in three ways: it did not judge the trials of the search, a starved thread that spun for ever
stayed under a second of CPU, and samples every 4 ms miss a short peak. Trials are now judged, a node that is never quiet is a breach, and the kernel's high-water mark is read too.

## What it found

Three nodes of 128 MiB and two threads, two such clusters on each machine of 8 cores.

| code | attacks | breaches | highest peak |
|---|---|---|---|
| `edc2713`, before memory was charged at allocation | 1,091 | 65 | over 1,500 MiB, where the fuzzer kills the node |
| `e76672c`, on which the outside tests of memory had been mended | 1,555 | 21 | 169 MiB |
| `71bab0b`, minutes later, on other seeds | 3,892 | 44 | 372 MiB |
| `ffbc1e5`, after the three causes below | 10,310 | 18 | 135 MiB |
| `de678d4`, ten clusters for 26 minutes | 10,350 | 9 | 136 MiB |

So mending the thirteen cases by general mechanisms cut the rate of breaches to a quarter, and not to zero. The rest had these causes:

- Most were one. A timeout began when a session's thread got to read the statement, so each of a crowd had its full time in turn ([328](328-timeouts-in-a-crowd.md)).
- One client's script of 6,000 statements, and one join on 4,000 keys, passed the budget alone.
- Compaction wrote out a thousand added columns of NULLs ([302](302-thousands-of-columns.md)). We had guessed that it was ANALYZE, which the attack ended with.

## What it still finds, on `de678d4`

| Seeds | Breach |
|---|---|
| 5201399, 5102003 | One client passes the budget, at 136 MiB: a `FULL JOIN` on 3,987 keys, and a `ROLLUP` of 539 expressions. Both have very large plans. |
| 5201487, 5301105, 5301473, 5302004, 5401684 | 128 clients flood Flush or empty CopyData messages and leave. The node works on for 1.4 to 3.8 s. |
| 5001439, 5401603 | A statement times out, and the connection closes with no error. Both send long rows, so the timeout probably falls in the middle of one. |
| 1001680 | Sixteen statements that plan for 12 s leave their node `unwell` for some seconds afterwards. Seen just before this commit, and not mended since. |

## What it does not try

Two different attacks at once, TLS, compressed Arrow batches, attacks by an admin, and attacks during a failure. A type's operators and casts are listed by hand.
