# A stage in two messages and two wake-ups

**Problem.** On 400 nodes a count that reads no row took 416 ms of CPU, a millisecond for each node. A query of the mix has one to four stages, so at 6 GB most of its 2.3 core-seconds was this fixed cost.

Figures marked *quiet* are medians of three alternating runs on an idle machine with 32 AMD EPYC cores, 400 nodes of 128 MiB and 6 GB. They compare d989894 with the changes of entries 1360 to 1364 alone.
Those marked *busy* are single runs on 32 Xeon cores with a load of 100 to 240, at 2.9 GB.

## The roofline

A node must hear of a stage and must report on it. That is two messages, at 65 µs each with a wake-up among 400 processes. Decoding the plan and making its operators should need about 50 µs more.
So the floor is about 180 µs a node, or 72 ms for 400.

| for one leaf and one count | before | after | floor |
|---|---|---|---|
| messages, counted by the kernel | 3.1 | 2.0 | 2 |
| messages in the protocol: start, rows, count, report, close | 5, some in one packet by luck | 2 | 2 |
| hand-overs between threads, by reading the code | up to 9 | 1 | 0 |
| reads of a socket for each message | 2 | 1 | 1 |
| page faults | 0.5 | 0.5 | 0 |

In the profile, the `control` threads had 39% of the time, `io` 26% and the workers 26%.

## What changed

| change | what it saves | its share of the first profile |
|---|---|---|
| The tree's task runs on whichever thread wakes it (`executor/src/roaming.rs`): on `io` for a message, on the worker for the end of a fragment | every visit to `control` | that pool fell from 39% to 6%; its useful part moved to the worker |
| A thread writes the frames that it has queued, once its poll ends (`transport/src/writer.rs`) | a wake-up of `io`; count and report share a packet | not separable |
| A small gather's rows are in the report ([1361](1361-rows-that-travel-with-their-count.md)) | a message | |
| The close of a finished stage waits for the next frame to that node, or for a tick | a message, if another follows within half a second | |
| The assignment of shards is kept from one attempt to the next | a pass over all shards, and a sort | up to 7% |
| zstd's context is kept. Making one runs `cpuid`, which a virtual machine traps | | about 1% |
| A short read counts as an empty socket | a system call | under 1% |
| A relay starts only if rows come for it; a reader wakes only for a batch's worth of rows; `io` grants credit for a sleeping reader | wake-ups in larger queries | |

These were built together, so only their sum was timed.

| CPU | before | after |
|---|---|---|
| the count, 400 nodes, quiet | 416 ms (396 to 433) | 233 ms (218 to 242) |
| its wait | 17.1 ms | 11.7 ms |
| the count, 16 nodes, quiet | 16.3 ms | 12.1 ms (10.5 to 12.8) |
| Larkspur, geometric mean, quiet | 2.28 s (2.21 to 2.38) | 1.82 s (1.73 to 1.85) |
| its wait | 118 ms | 100 ms |
| its bytes on loopback | 5.12 MB | 5.26 MB |

**The aim was a third, and we reached 56%.** That is three times the floor. Of what is left, perhaps a fifth is the scan's listing of its segments, and the rest is flat: no function has 3%.
Nearly all of it is code and data that have left the caches since the node last ran. Even the wrapper of `epoll_wait` showed with 2%. The next step is less code on the path, or a build that lays the hot functions out together.

## Choices

- **Heavy threads never write to a socket.** They have a low priority, and the receiver that they wake often takes their core. All frames for that peer would then wait for them. This was reasoned, not measured.
- **`io` does nothing that can wait for a disk.** Joining the attempt, stopping a run, decoding a message of over 64 KiB and freeing all move to other threads first. Stopping the fragments does not, so a cancel has one hop fewer than it had.
- **A leaf could close its own channel when it is done** (not built). Then a stop, or the next stage, would meet a node that has forgotten the attempt. An unhurried close changes no state machine. A node that keeps over 128 KiB is still told at once.
- **One wake-up instead of two** would need the workers to wait on the sockets themselves. Then a long turn would delay heartbeats. Not built.

## Idle nodes

400 idle nodes took 0.90 cores. Each tick looked at every connection, and the listener woke four times a second for no client. Now only connections in use are ticked. One quiet run gave 0.70 cores.
The other two met background traffic of 4 and 14 MB a second, probably compaction after the load, and gave 2.1 and 2.7. So the gain is not established.

What is left is about 30 wake-ups a second, of a dozen timers and probes. tokio's wheel wakes twice for each long timer. Putting all timers on one beat would save about four of the 30, and was not built. Any more needs slower failure detection.

## Wrong guesses

- That page faults matter. A warm node has under one for such a stage, and they are 2.3% of the mix with 180 MB on each node of 128 MiB.
- That a task can always be woken at home while a host is stuck. A waker is used up by its first wake, so only *another* source can do that. The test of this hung. The parent's channel is such another source, so a cancel gets through.
