# Credit, the end of a stream, and wide broadcasts

**Problem.** A slow receiver must not make senders run out of memory, no order of reading may deadlock, and a pair with
ten rows must not cost more in control packets than in rows. Options without figures were only reasoned about. Figures
are from `count_packets` in the exchange's tests in commit c2c5559: 100 nodes in one process on a busy machine, one run each.

## Credit is asked for, in exact amounts
A window for each pair is 400 windows, which is the failure we set out to avoid. Handing out the pool in advance leaves
credit at senders that have nothing to send, and needs a way to take it back. So a sender asks for the exact size of
frames that it has ready, and only a consumer that is pulling grants it.

Asking costs packets: a shuffle of 2,000 rows a pair took 15 packets a pair, where one of 10 rows took 2. So the senders of
an exchange share 1 MiB that they may send to a receiver unasked. (The 15 covers several frames a pair: that test has
16 MiB for all of a node's work, so a sender's buffer fills more than once.)

## A full outbox spills after a stall
Spilling at once would write the whole probe side of every join to disk while its hash table is built. Never spilling
deadlocks when two exchanges are read in the other order than they are made. Finding such cycles needs a view of all
nodes. So a producer waits 400 ms, and half as long after each further spill.

The first version went back to 400 ms whenever memory was freed. With two lanes, one lane's spill looked like progress to
the other, and the deadlock test crawled for 11.4 s. Only a grant counts as progress now, and it takes 2.0 s.

## Rows are counted, not frames
The plan was to count frames. Counting rows proves the same, and lets a node on the way merge frames.

## A broadcast to more than four nodes goes through one root, and then down a tree
Each of 100 nodes broadcasts 10 rows of a key and 8 random bytes, so 792,000 bytes cannot be avoided. For the direct
figures the tree's fan-out was set above the number of nodes.

| | bytes | packets | ms |
|---|---|---|---|
| every sender to every receiver, with the connections | 3,419,990 | 39,082 | 304 |
| again | 2,073,131 | 19,670 | 139 |
| through the root and the tree, with the connections | 853,145 | 792 | 39 |
| again | 825,544 | 392 | 11 |

The price: a quarter of the nodes send the broadcast four times, where sending directly loads all links equally, and
the root's last frame waits for the row count. It was not measured on slow links, where a very large broadcast would
do better with a tree for each sender.

## Not done
A small shuffle among many nodes still costs about 120 bytes a pair beside its rows (250 with the connection). Merging on
an intermediate hop would need its own round of counts, so it is left to the planner to use few receivers.
