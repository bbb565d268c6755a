# Slots that wait behind a node's busy threads

**Problem.** [Entry 325](325-threads-for-clients.md) kept a client's long constant folding away from the rest of the cluster, but for one thing. The node's other statements hold short slots, or wait for them,
and the tasks that keep their claims ran on the same session threads. They neither used a slot nor gave it back. With 150 short statements and one endless fold on one node,
a count of 1,000 rows on another node got no answer.

| Option (only the chosen one was built) | |
|---|---|
| Session threads leave their pool, as workers do | There is a limit on those too, and then the same happens. |
| A limit on the slots of one node | A cluster whose clients all use one node would lose the rest. |
| The leader takes back what is not confirmed | A further message for each claim. |
| **Claims are kept on the transport's thread, which drops those that nobody heeds** | No change of the protocol. A short query on a loan makes no claim, so it pays nothing. |

A slot that its statement has not taken in 250 ms goes to the next. The statement queues again and gets twice as long each time, or a node that is merely slow would never get a slot.
A short statement that does not give way within two seconds of being asked no longer counts.

**What remains.** The first half of the short slots is never asked to give way, and a heavy statement never is, so the busy node can keep those. The others are free after about six seconds,
and then each of that node's waiting statements holds one for 250 ms.
