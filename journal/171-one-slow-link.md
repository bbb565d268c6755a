# One slow link

**Problem.** Entry 170 left it open, with a guess. This time we kept the logs: 400 nodes on 50 machines of 200 Mbit/s, one of them cut to 20,
4,000 queries an hour for two minutes, at `111dd20`. It was worse than we knew. A tenth of the short queries waited 28 s or more, the median
medium one 24 s, some took 42 attempts, and several **failed** with "shard 260 has no reachable copy".

**Cause.** A wide shuffle sends one machine a small packet on each of 3,136 connections, and the slow link drops most. Its kernel counted
62,000 TCP timeouts. Connections backed off until the limit of 15 s ended them, at both ends, so the slow nodes named healthy ones
as silent. The leader told everybody, and every young attempt started again: 477 of the 532 failed attempts ended on such hearsay.
Nodes that were late did rest (entry 141), but only after a minute, and of those 16 only four were on the slow machine.

**Wrong guess.** That lost probes were the cause. Only three attempts ended with "it does not answer".

## Options

| option | result |
|---|---|
| longer timeouts (reasoned) | the queries would still go at the pace of TCP's backoff |
| blame the late node's whole machine (reasoned) | a complaint comes only from a query that ends, and in a shuffle all wait for the slow one |
| ping a few peers while busy (reasoned) | costs packets, and passes in the pauses that the backoff leaves |
| **ask the kernel which connections have timed out, and let the leader count from how many machines the complaints come** | below |

Twice a second a node looks at up to 16 connections that have unacknowledged bytes. That costs no packet unless one is stalled.
A stall has two ends, but the slow machine is accused by many others, and each of those only by it. So a failure domain rests when half of
the others, or 20, accuse it within two seconds, and four times as many as accuse the median one. Attempts under four seconds old start again without it.

The same two minutes, with the link cut after four seconds (and 12 accusers enough, then):

| | before | after |
|---|---|---|
| short: median, longest | 1.04 s, 48 s | 0.26 s, 1.9 s |
| medium: median, longest | 24 s, 51 s | 1.1 s, 6.4 s |
| queries with more than one attempt | 59 | 2 |

**Ending the rest.** Trying the machine again with queries would cost all that are running then. So every 15 s the leader has 512 KiB timed over the
link, both ways, and over a good one: 214 ms against about 30. It was taken back six seconds after the link was mended. In that last timing a heavy query
had made the good link take 109 ms, which would have passed the slow one too. So now the good link's best time counts.

## The accused get a hearing
The simulation's seeds 31, 41 and 49 (entry 131) had a node that can talk but not hear. It, too, accuses healthy nodes. Now the leader pings the accused for 300 ms
before it tells anybody, which adds that much to the cost of a paused node. Those seeds then passed, and we ran 64 seeds of all five faults: five others failed, with a late
*write* waiting up to 3.7 s. When a lost node's shards begin to move, a commit offers its segments to every copy that lacks them, and waited for the lost one.
Now it does not, if it has its majority. All 320 then passed. The hearing shifts all timing, so those three seeds may have had this cause too.

A first version let any answer end the doubt of a crowded node, as for a silent one. But a crowded node does answer: one seed of eight waited 5.3 s. Now that doubt is firm for ten seconds, and the longest wait of 24 seeds is 2.1 s.

## Left
- A client of a node on the slow machine still gets its rows through that link.
- Only Linux tells us of stalls. Two failure domains are too few to say which is at fault.
- A leader whose own machine is convicted hands over its office. No test covers that.
