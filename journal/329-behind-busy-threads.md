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

## Three more from the fuzzer

- **The console's clients** (seeds 1400347, 1300760) sent megabytes of requests and left, and the node went on with their first. hyper reads no further once it has a request. We now read for it, and
  take a client that sends 32 KiB for gone: a connection carries one request, without a body. These seeds breach only after other attacks have left statements to advise on, so a test shows it instead.
- **A timeout did not cover the sending of rows** (1400755), and a `COPY` with a long `NULL` writes a small result out to a gigabyte. It now does, as in PostgreSQL.
- **A node was judged unwell while its sessions made progress** (1000861: 64 statements that each bind for a fraction of a second). Tokio publishes a thread's busy time only after 61 tasks, so the probe saw none.
  Session threads now do that after every task. A node whose session threads are all in one statement each for over four seconds is still unwell, and stays so for some seconds afterwards.
