# Background work gives way by the machine

**Problem.** On 400 nodes, eight on each machine of two cores, the slowest 1% of short joins waited 1.0 s alone and 12.6 s beside one long `CREATE TABLE AS`. Small commits waited 1.3 and 13.7 s.
The aim is twice at most, while the long statement keeps half of its speed.

## What they waited for

Samples of all 50 machines, with 6,000 joins an hour. Each cell is the share of a machine for which those threads ran, and for which they were ready and had no core.

| | `heavy` | `short` | `control` | `io` | a ping, median and worst in 2 s | short joins, median and longest | small commits |
|---|---|---|---|---|---|---|---|
| alone | 5, 5% | 6, 10 | 3, 6 | 3, 9 | 2.5, 5 ms | 0.16, 0.6 s | 0.10, 0.3 s |
| beside the long statements | 27, 151 | 5, 30 | 6, 46 | **7, 104** | 4.4, 20 ms | 1.35, 6.7 s | 1.9, 7.7 s |

**It was the kernel's run queue.** Each node had a session of its own, as it would have a control group of its own under systemd. Linux shares the cores equally among those, and niceness counts only within one ([146](146-threads-that-give-way.md)).
So the thread that carries all of a node's messages waited fifteen times as long as it ran, and a statement is a chain of dozens of messages. The voters' machines were full, and the median one was a third idle.

For trials I built a model: four machines of two pinned cores and eight nodes, each in a network namespace behind a tunnel process that takes 10 ns for each byte in and out. Larkspur had 2 GB, and the long statement rebuilt 20 million rows.
It showed waits of the same size. Its link had a longer queue than the real one, with round trips of 100 ms, so it overrates what pacing bytes gains. Tickets (0.2 s at most) and memory (no spill) were no cause in it.

## Options

| Option | Verdict |
|---|---|
| Put a machine's nodes into one session or control group | It is not ours to decide, and does nothing for the link. |
| Pause background work while a statement runs | At 6,000 an hour one nearly always does, and most nodes never see a small commit. Only reasoned. |
| `/proc/pressure` or the load average | They know nothing of pinned cores, and not which queue this node is in. Only reasoned. |
| A rate for each node, raised and lowered by a controller | Nodes of one machine would settle at different rates, and the statement goes at the slowest. Only reasoned. |
| Time slices of 0.1 ms for `io`, `control` and `session` (`sched_setattr`), which count across sessions | Tried. `io` waited a third less, and `short` half as much more. Short joins at 50,000 an hour: median 0.10 s with and without. |
| **Background work measures its own wait, and stays away for a multiple of it** | Chosen (`memory/src/throttle.rs`). It has no state but one average, all nodes of a machine see the same queue, and without a queue it does nothing. |

There are two such rules. A thread that has waited for a core rests in proportion. And a node sends a fixed number of bytes in the time by which pings to its receivers are late, which is a window that needs no acknowledgments.
The ping is the transport's own, so no format changes. TCP's average round trip would cost no packet, but it was 25 to 50 ms even on the calm model, since acknowledgments are held back.

## Measured on the model

Median and 90% in seconds, of about 15 joins and 50 commits a run. All answers were right. The host was shared, so times vary by a fifth.

| | rest for each wait | KiB a core, and tolerated ms | short joins | small commits | the rebuild, s |
|---|---|---|---|---|---|
| each alone | | | 0.07, 0.10 | 0.06, 0.08 | 11.8 to 15.1 |
| before, four runs | | | 1.0 to 2.1, 2.3 to 2.8 | 0.8 to 2.8, 3.3 to 3.7 | 12.8 to 14.7 |
| bytes only | 0 | 64, 2 | 0.10, 0.15 | 0.13, 0.26 | 14.9 |
| both, two runs | 6 | 128, 5 | 0.15, 0.27 | 0.18, 0.27 | 18.5 |
| both | 12 | 64, 2 | 0.13, 0.17 | 0.14, 0.18 | 20.9 |
| both, three runs, with other changes | 16 | 64, 2 | 0.13 to 0.15, 0.24 to 0.33 | 0.08, 0.12 to 0.15 | 21.5 to 22.4 |
| rests only | 4 | no limit | 1.65, 2.8 | 0.71, 2.5 | 14.5 |
| bytes only, floor 10 MB/s a core | 0 | 192, 5 | 0.20, 0.46 | 0.14, 0.24 | 14.9 |
| both, that floor, two runs | 4 | 192, 5 | 0.22 to 0.28, 0.31 to 0.56 | 0.16, 0.25 | 14.8, 16.6 |
| both, floor 20 MB/s a core | 2 | 384, 8 | 1.56, 1.8 | 0.52, 1.6 | 14.6 |
| **as chosen below**, two runs | 8 | 128, 4 | 0.17, 0.26 to 0.35 | 0.11, 0.17 | 17.0, 17.8 |

On the model nearly all of the gain is the bytes'. Their floor must be below what the link carries.

## Measured on 400 nodes, where the first setting was wrong

I took the strictest setting that kept half of the speed on the model: a rest of 16, 64 KiB and 2 ms, with floors of an eighth of the cores and 1.6 MB a second for each.
On the real machines short joins then waited 0.35 s and at most 1.5, against 0.34 and 1.1 alone. Commits waited 0.11 and 0.5 s, as alone. **But the long statements kept only 0.22 to 0.25 of their speed**, with the machines 44% idle.

Those machines lost 15% of their time to the hypervisor. That looks like a queue to both rules: threads waited twice as long as they ran, and pings were late, with cores to spare. And a statement goes at the pace of its most throttled node.
So in effect the floors set the speed.

Two looser settings were then tried on those machines, with the shortest of the long statements. That was a build with less optimisation, on 440 nodes that had just restarted, and its joins were not measured alone.

| rest, KiB, ms | floors: of the cores, MB/s a core | the statement, s (alone) | its speed | short joins, median and 99% | small commits |
|---|---|---|---|---|---|
| 16, 64, 2 | an eighth, 1.6 | 39.6 (10.1) | 0.25 | 0.35, 1.4 | 0.16, 0.4 |
| 4, 192, 5 | a third, 10 | 49.5, then 28.2 (11.7) | 0.24, 0.41 | 0.65, 3.3 | 0.17, 1.4 |
| 2, 384, 8 | a half, 20 | 23.5, then 33.4 (11.7) | 0.50, 0.35 | 0.60, 3.4 | 0.18, 2.2 |

**No setting kept both aims**, and the waits come first. I chose one between the first two: a rest of 8, 128 KiB and 4 ms, with floors of a quarter and 5 MB/s. On the real machines it then [came close to both](4000-where-the-time-goes-beside-other-work.md#after).

What stands in the way is that a long statement's waves end with their slowest machine, while most others idle. The throttle slows the fullest machines most, as it must. So the next step is to give those fewer of a write's shards, as queries now do.
The second is to take the hypervisor's delay out of both measurements, by what the waits are while the background rests.

## On one machine, where niceness works

The Night workload beside its own writes, `bench --beside night`, with the first setting. One run each, on a crowded host.

| nodes, cores, GB | build | slowest 1% alone | beside | the writers' speed |
|---|---|---|---|---|
| 16, 8, 0.5 | before | 0.38 s | 0.63 s | 0.88 |
| | new | 0.32 | 0.58 | 0.54 |
| 8, 8, 1 | before | 0.59 | 1.16 | 1.06 |
| | new | 0.96 | 1.28 | 0.65 |

That shows a cost and no clear gain. With each heavy query asked four times, on 8 nodes, the old build took 0.9 to 3.1 times as long as alone and the new one 0.7 to 1.7, while the night took 17% longer.
No query queued. The slowest had spilled, since memory is still shared equally. The 3.4 times that were seen on 16 nodes with a real disk did not show here.

## Open

- The disk's queue is not measured. Pressure on the real disks rose from 8 to 20%, and commits did not wait for it once the cores were free.
- Heavy queries do not give way to other nodes' short ones. Rests would leave cores idle that the mix needs.
- While one statement filled the real disks, small commits had waited up to 30 s. On twelve nodes with small disks in memory none waited over 0.1 s. Near a full disk commits make files, and on the model such commits waited
  5.1 s beside the rebuild, 0.65 s with the throttle, and 0.28 s alone. So it may have been this same queue, but that is not shown.
- A node that has not seen a query for five seconds runs at full speed, so the first query after a pause meets the full queue on those nodes that it does not use.
