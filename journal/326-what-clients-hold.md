# One quota for what clients make a node hold

**Problem.** Each thing that a connection keeps had a limit of its own, for one connection, and some had none. On nodes of 128 MiB, 450 clients that did not read long rows
came to 701 MiB, and 300 portals of NULL parameters to 288 MiB. One COPY with a long `NULL` text took 698 MiB, and 16 statements full of blanks 209 MiB.

## Options

| | |
|---|---|
| Charge each connection what its task allocates, as statements are charged | Nothing could be forgotten. But a session frees what workers have made and the reverse, so over hours the figure drifts. And it learns of a hoard only afterwards, when the remedy is to end the connection. Only reasoned. |
| Disconnect a client that stalls when memory is short | We had that, after two seconds. All 450 rows were made within those two seconds. |
| Reserve from the governor, as operators do | A hoarder would get a fair share for ever, and a `Parse` would fail whenever a join happened to fill the pool. Only reasoned. |
| **A quota that is asked first, and that the governor is told of** | Refusal is an ordinary error of one statement. Chosen. |

`ClientMemory` has two quotas, so that a message never waits for memory that may never come back: one for what sessions keep, which refuses, and one for arriving messages, which queues.
Flight's own two limits, the PostgreSQL listener's three, and the console's account are gone. Output needs no quota: what the socket does not take of a long row goes to a spill file,
and a batch that cannot be counted is encoded whole and follows it. A slow reader is therefore no longer disconnected.

The same `Quota` limits sessions, Flight connections and Flight calls. Its spare part, of which each user gets only a little, is what lets an admin in.

| peak in MiB, of 128 | before | after |
|---|---|---|
| 450 clients that do not read rows of 1.9 MB | 701 | 107 |
| 300 portals of 16,000 NULLs | 288 | 34 |
| COPY with a `NULL` text of 200 KB | 698 | 9, refused |
| 16 statements of 260,000 blanks, on 8 threads | 209 | 56 |

## Found by going through every message
- A COPY that had given up its place kept its unfinished line, up to 2 MiB, uncounted.
- A script, and a COPY TO, kept their syntax trees while the client did not read.
- Savepoints copied the statistics of all uncommitted rows, and those statistics were not counted at all.
- A Flight client could grant a large window and not read. HTTP/2 then kept up to 400 KB for each call that had already ended. A message now keeps its call's place until it is written.
- Arrow checks the UTF-8 of every string view, however many point at the same bytes. Views are now read as bytes, and checked when a bounded batch is cut from them.

## Wrong guesses
- We thought that the stalled readers were safe once they held nothing. When they began to read again, the node reached 137 MiB: pages that had been freed, which nobody asked the allocator
  to give back, because only reserving called the backstop. Now answers are encoded under a watch, as statements run.
- We first refused a transaction whose statistics found no room. That would have stopped a restore after some hundred tables. They decide no answer, so they are dropped instead.
