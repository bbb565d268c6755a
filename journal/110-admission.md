# Who may run, and what asking costs

**Problem.** Every node coordinates, and every query uses memory on every node. With no limit, 300 queries each take their floors on all nodes. With a
limit on each node, two queries can each hold one node and wait for the other's. And whatever decides must cost a short query nothing: the
smallest Larkspur query moves about 5 KB in all.

## Options (only the chosen ones were built)

| Question | Options | Chosen |
|---|---|---|
| Who decides? | Each node, which can deadlock. Each coordinator, with a fixed part of the slots: 400 coordinators and 20 slots leave each none. The catalog's leader. | The leader, in memory. A statement holds one slot or waits for one, so nobody waits for what a waiter holds. |
| What is a lease? | An entry with a timer, renewals and a release. An open channel. | A channel. The transport already notices a dead or paused peer, and a new leader hears from holders when they open theirs again. |
| When is the class known? | Plan on the latest local snapshot, then ask: plans twice whenever that snapshot is stale. Ask for a short slot with the pin, and trade it after planning. | Trade. Only a heavy query pays a second round trip. |
| How does a short slot come back? | A release message, which is another call for every query. Not at all. | Not at all: it is a *loan*, ended by the node's next pin or after two ticks. At most half of the short slots are lent, so stale loans never block. A borrower that runs for over a second opens a channel. |

A pin and its answer grow by three bytes, and there is no further packet. When more than half of the short slots are busy, a short query does pay a round trip for its claim.

**The class** is the planner's estimate of the rows that one node handles: at most a million for each thread is short. Estimates can be wrong, and an
expensive expression does not show in them. So while others wait, those that have held a short slot for four seconds may keep half of the slots, and the latest of
them start again as heavy. They lose those seconds, once.

**What holds no slot:** an idle transaction (the slot belongs to the statement, not to the pin), a client that reads slowly (the answer is spooled), DDL, and a COPY
that has sent nothing. A COPY that stalls is asked to give way like an overstaying query; it ends its segments and queues again with its next rows, all under one commit.
Spooling a whole COPY before asking would be simpler, but writes every load twice.

**A wrong guess:** that a waiting statement costs little. 300 ten-table joins waiting on one node took it from 14 to 90 MiB. A statement now lets go of its plan after waiting 20 ms.

**Not done.** Slots are counted from the leader's budget and threads, so in a cluster of unequal nodes the small ones rely on their backstop. The queue is fair among
sessions, not among users.
