# What a connection, a call and a heartbeat may cost

**Problem.** A shuffle on 400 nodes has 160,000 pairs, a node has 800 sockets in 128 MiB, and a packet costs at least
52 bytes before its payload. Entry 002 ruled out gRPC for its memory. What remains is to spend no packet and no buffer
that is not needed, and still notice a dead peer in seconds.

## Decisions
The alternatives in this table were reasoned about, not built.

| Question | Choice | Instead of | Because |
|---|---|---|---|
| Handshake | 19 bytes in front of the first frame, never answered; the wrong node hangs up | hello and welcome | saves a round trip and two packets for each pair |
| Both ends dial at once | keep both connections | agree on one | agreeing needs that round trip |
| Rows of an exchange | one-way posts | a channel for each pair | a channel must be closed and pinged |
| Read buffers | one for the I/O thread | one for each socket | 800 of 32 KiB are a fifth of the budget |
| A silent peer | counted in our own ticks, and pinged only while we wait for it | a deadline on the clock | a process that was paused would blame everyone |
| A cut after a post | the kernel's `TCP_USER_TIMEOUT` | our own acknowledgments | TCP has sent those already |

## Measured
On loopback in a network namespace, by its packet counters, with TCP's own packets included. The program is
`count_packets` in the exchange's tests in commit c2c5559.

| | bytes | packets |
|---|---|---|
| a first call, with the connection | 357 | 6 |
| a later call, on its own | 166 | 3 |
| each of 1,000 calls in a row | 119 | 2 |
| a channel that is open and silent, each second, both ends together | about 230 | 4 |
| 100 nodes, a shuffle of 10 rows for each of 9,900 pairs, with the connections | 3,513,109 | 38,702 |
| the same again | 2,195,021 | 19,751 |

After that shuffle the process held 40 MB more, with 19,400 sockets: at most 2.1 KB each, since the figure includes what
the allocator kept of the shuffle. A post into a cut network was reported lost after 4.5 s, and a peer that accepts but
never answers after 3.5 s.

## What went wrong, and what is left
- On a slow link a ping can be stuck behind the pinger's own data, so a node answers a steady stream unasked. At first
  "steady" meant anything heard in two ticks running. Two small shuffles half a second apart then drew a pong for every
  pair: 29,512 packets instead of 19,751. Now only a read that ends inside a frame counts.
- Nearly all pairs of that first shuffle dialed each other at once (19,400 sockets where 9,900 would do). Nodes in one
  process start closer together than real ones, but this is up to half of the set-up cost, and is not solved.
- Connections are never closed for being idle, and there is no TLS yet.
