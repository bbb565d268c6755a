# A large answer on its coordinator

**Problem.** Query 22 returns 1.3 million rows, and took 2.2 s on 400 nodes where DuckDB takes 0.18. All of it passes through one node. A profile of
that node had no peak. The rows were decoded, copied into pieces of 16 KiB (so that a client that stops reading holds little), written to a spill file,
read back and checked again, turned into text, and sent 16 KiB at a time.

## What changed
1. **Frames stay encoded** in the spool, at about a quarter of the size, if the last fragment only gathers rows and chooses columns. They are decoded when the
   client wants them, on another thread, one ahead of the text.
2. **A decoded frame is not cut** while all such frames take under a sixteenth of the node's memory for work. Beyond that it is cut into pieces that can go to disk, as before.
3. Digits are written eight at a time, with no call to copy them.
4. In the middle of an answer the kernel may gather our writes into full packets.

The coordinator's CPU for 1,304,173 rows on 16 nodes of 128 MiB, four runs each, on one busy machine:

| | our code, ms | the kernel, ms |
|---|---|---|
| before | 590 to 810 | 290 to 330 |
| after | 470 to 560 | 100 to 140 |

On 64 machines with nodes of 1 GiB, where nothing had spilled, changes 1 to 3, without the other thread, took the coordinator from 278 to 246 ms of CPU a query, and from 118 to 37 MiB. The wait of a client on another machine fell from
0.98 to 0.82 s with all four, but that was on other machines and with other changes too.

## Wrong guesses
- **That it could be made several times cheaper this way.** It is about 1.6 times. Text is still a third of the profile and decoding a fifth, in many small parts. The new digits
  moved the time from `itoa` and `memmove` into their callers, and saved less than those had cost. The changes were not measured apart.
- **That the coordinator's CPU was the wait on real machines.** A client on the coordinator's own machine had the same rows in 0.37 s, and one across the network in 0.98.
  The rest is the text on the client's link, which the protocol decides. [Flight](../docs/clients.md#arrow-flight-sql) or `shardline export` are the ways around that.

## Only reasoned about
| Option | Why not |
|---|---|
| Senders make the text | Four times the bytes between nodes. |
| Send rows as they arrive | A failed attempt could no longer be repeated unseen. |
| Larger pieces for everybody | Three hundred stalled clients must fit 128 MiB. |

An answer that is sorted or computed on the coordinator is still cut into pieces, and gains only from 3 and 4.
