# How much may be on its way

**Problem.** Credit bounds what a receiver holds, some megabytes. On a link of 200 Mbit/s that eight nodes share, that is about a second of queue, which a short
query's packets wait behind or are dropped from.

**Choice.** A stream grants no more than has arrived in the last 50 to 100 ms, or 256 KiB. That needs no knowledge of the link, and no measure of delay: if the
link can take more, more arrives, and the window grows. A fixed window (reasoned) would be wrong for either 25 Mbit/s or 10 Gbit/s. On loopback there is no window.

400 nodes on 50 machines of 200 Mbit/s. Query 16, the heaviest shuffle, runs without a pause beside the mix at 4,000 an hour, for 50 s: the same 41 short queries
each time. One run each, so only large differences mean anything. All but the first row have the verdicts of entry 171, with 12 accusers enough.

| | short: median, longest | query 16 | alone: query 20 | queries with more attempts |
|---|---|---|---|---|
| no window, at `111dd20` | 0.46, 3.8 s | 2.7 to 5.0 s | 1.4 s | 0 |
| no window | 1.31, 8.1 s | 2.6 to 15.7 s | 1.2 s | 11: healthy machines were convicted |
| at least 64 KiB | 0.69, 2.5 s | 2.4 to 5.5 s | 2.0 s | 0 |
| **at least 256 KiB** | 0.47, 3.1 s | 2.1 to 4.0 s | 1.9 s | 0 |
| at least 16 KiB, and a quarter of the allowance for sending unasked | 1.02, 5.8 s | 2.5 to 7.1 s | 2.0 s | 0 |

**Wrong guess.** That the links' queues were why short queries wait. The window gains little against the first row, and query 20 pays for it. What it does is keep even links
from losing packets, without which a bad link cannot be told from a busy one. We raised the accusers to 20 as well.

Sending less unasked is worse, since each ask is more packets. In that last run a machine sent 21,000 packets a second, of 470 bytes, which is under half of its link, with no
TCP timeout. The virtual network's tunnel took 36% of a core, and the eight nodes together 53%. So what a short query waits for is, we think, the packets of 160,000 pairs. Merging a machine's frames
on an intermediate hop would cut those, and was not built.
