# Behind a node's busy threads

## Clients that leave with a full socket

**Problem.** Such a client shows that it has gone only when it is sent something ([entry 325](325-threads-for-clients.md)). The session sent that probe, which failed in two ways. While it was
folding constants it sent none. And it sent one only after 250 ms without a short read, but a socket with a small window runs dry far more often: a flood of empty CopyData (seed 5230) went on for 3.4 to 4.6 s.

| Option | |
|---|---|
| Let no short read end the session's 250 ms | Built first. The flood stopped after 20 ms, but planning still sent nothing. |
| TCP keepalives | Reasoned. The kernel of a client that has closed still answers them. |
| An urgent byte | Reasoned. It needs no lock, but some clients and proxies would read it as data. |
| **The listener sends the probe** | Four times a second, to each session that is at work with 4 KiB unread. The socket has a lock, which is held for one poll, and knows when it is between two messages. That works under TLS too. |

## A wrong guess: the cluster's tickets

By reading, the statements that wait behind a node's busy session threads could hold all short tickets, since the tasks that keep their claims run there too. We moved those tasks to the transport's
thread, and had them drop a claim that its statement did not heed. Only then did we see that the test passed without that.

With 400 short statements and one endless fold on one node, a count on another node took 1.7 s before the change and 1.8 s after it. The stuck node is soon judged unwell, and the leader
already takes back the tickets of such a node. The change was removed, and its test stays.
