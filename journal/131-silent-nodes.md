# Paying once for a silent node

**Problem.** A killed node refuses connections, but a paused or cut-off one must be waited for, 3.5 s. Each connection of each
node found that out for itself, one after the other: the pin, then the scan, then the copies of a write. The leader listed the
node as down only after waiting as long again. The goal is that no statement waits more than 5 s for it.

## Options (only the last was built)

| Option | Why not |
|---|---|
| Shorter timeouts | A busy node or a crowded link is then taken for dead, and the waits still add up. |
| Refuse all traffic to a silent node until a probe answers | A wrong verdict fails work that would have succeeded. |
| Ask several voters at once | It helps only the catalog's calls, and multiplies the feed when it is slow because it is large. |
| **Tell everybody, as advice** | Chosen. |

The node that gives up on another *doubts* it and tells the leader, which tells all nodes. A doubt ends no connection. A call to the
catalog gives a doubted voter 200 ms, a write that has its majority gives a doubted copy 100 ms, a new attempt avoids the node if
it can, and one under four seconds old starts again. An answer ends the doubt, and so do ten seconds, by when pins list the node.

## Measured

In the simulation, so in virtual seconds and with tiny tables. Clients of the other nodes send 80 reads and transactions of two
INSERTs. Each cell is the longest wait of any, then that of those sent more than 5 s after the fault, over four seeds: the leader
or another node, of three or six.

| The node is | Before | After |
|---|---|---|
| paused | 10.6, 6.5 | 3.6, 0.25 |
| without power | 10.6, 9.0 | 3.6, 0.25 |
| unable to send | 10.6, 6.0 | 3.6, 0.25 |
| unable to hear | 10.6, 6.4 | 3.7, 0.25 |
| killed | not recorded | 3.0, 0.03 |

The 0.25 s are a transaction's two writes, which still offer their segments to the silent copy. The 3.0 s are an election.

## Wrong guesses, all about the node that cannot hear

- At first any bytes from a node ended the doubt. But a deaf node goes on pinging. Only an answer counts now.
- A deaf leader hangs up on the others before they give up on it. To them that is no silence, so statements planned with it and
  waited again: 6.8 s. That is why a young attempt starts again on another node's word.
- That check took its list of known doubts after the statement had waited for its slot, and missed one that came meanwhile: 5.5 s.
- Four seeds then passed, and we took it for done. Of twelve, one still took 6.75 s. Now a connection that ends with our ping
  unanswered casts doubt too, whoever ended it, and the longest wait of the twelve is 3.8 s.
- An unrelated change moved the timing, and one seed took 7.8 s. A deaf leader finds everybody else silent, and can still tell them so.
  Now a leader that has not heard a majority for two seconds spreads no doubts. Of 64 seeds, 8 failed before and 3 still do (31, 41
  and 49): nothing waits more than 3.8 s in them, but a statement sent over 5 s after the fault still waits 2.3 to 3.4 s. [Entry 171](171-one-slow-link.md) ends that.
