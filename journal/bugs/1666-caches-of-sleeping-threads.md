# The caches of sleeping threads

`ten_thousand_queries_that_send_rows_leave_nothing_behind` failed once: a node stayed more than 3 MiB above its start. With jemalloc's thread caches off, nothing was left, so it was no leak.
A thread gave its cache back only after it had moved a mebibyte, which an idle one takes minutes to do. A few cached blocks keep whole pages resident.

| | MiB left 24 seconds after such queries, on the worst node of each run |
|---|---|
| an earlier build | 0.7 to 1.7 |
| the build that failed | 2.6 to 2.8 |
| the history's lines made on a thread that gives its cache back (kept) | 1.9 to 2.5 |
| no history at all | 1.8 to 2.4 |
| at most 32 cached blocks of a size | 1.2 to 2.0 |
| no cached block above 4 KiB | 0.7 to 1.3 |
| **a thread also gives its cache back after 5 seconds and 32 KiB** | -0.2 to 1.0 |

We first blamed the new history, which was at most a small part. Smaller caches would cost every query CPU. The chosen rule costs a busy thread nothing, and an idle one a flush every five seconds at most.
