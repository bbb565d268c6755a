# A crowded link is not a dead node

**Problem.** On loopback no healthy node was ever taken for dead. The first run on real machines showed otherwise: 400 nodes of
128 MiB on 50 machines of 2 cores, Larkspur at 69 GB, each machine's link limited to 200 Mbit/s (25 a node), no fault at all.
`shardline.queries` listed query 08 with 2 and then 12 attempts (8 and 22 s), and query 16 with 5 and 2. The logs said "it does
not answer" and "connection timed out", of a different node each time.

**Cause.** A wide shuffle fills the queue in front of a link. One machine counted 20,629 retransmitted segments and 5,478 TCP
timeouts. A connection that loses the same packet a few times backs off for seconds, and our ping waits behind that packet. We gave
up after 3.5 s. Each new attempt sent the same burst again, and connections that one end had given up were reset under later queries.

| option | a paused node costs | on crowded links |
|---|---|---|
| give up after 3.5 s of silence (before) | 3.5 s | query 08: 2 and 12 attempts; query 16: 5 and 2 |
| give up after 15 s (not built) | 15 s, three times what we allow | probably none |
| heartbeats on a second connection for every pair (not built) | 3.5 s | twice the sockets, and it backs off too |
| **ask again on a new connection** | 3.5 s | queries 08, 16 and 03: one attempt in each of the six runs whose count we saw; 08 took 4.3 to 7.9 s |

A new connection has no backoff and nothing in front of its ping, and a paused or cut-off peer cannot answer on it either. It costs
nothing until a ping has gone unanswered for half a second. The price: the kernel's own limit on unacknowledged bytes had to go from 4
to 15 s, so a cut between two workers that only their rows cross now takes that long to notice.

We have not made the burst itself smaller. Credit bounds what a receiver holds, not what is in flight towards its link.

## A lost machine is eight nodes
In the same run (before the change above) we destroyed a machine under the mix. All 124 answers were right, but six queries took 8 or 9
attempts and up to 16 s: each attempt found one more of the machine's eight nodes. Now a query that loses a node also avoids the rest of
that node's failure domain, if every shard has a copy elsewhere, and asks the leader to check on them all.

**Wrong guess.** That failure detection could be tuned on one machine. Loopback loses no packets.

## The second run (`9ed8481`)
With even links, 110 queries took one attempt each. A machine destroyed at 6,000 queries an hour cost no query more than two attempts, though the longest
still waited 12.8 s. But with one machine's link ten times slower, 9 of 50 queries took from 2 to 22 attempts, and up to 20 s. We did not keep the logs. Our guess is
that probes, too, are lost in that machine's queue, and that its nodes then spread doubts of healthy ones. [Entry 171](171-one-slow-link.md) has what it was.
