# One fair semaphore

**Problem.** "No user may shut the others out" was written anew for each scarce thing: quotas, the choice of an entry to evict, the line of large statements,
session threads, the lobby, and the leader's tickets. None had weights, and those who waited for a quota were served in the order of arrival, behind all of one user's.

| Option | |
|---|---|
| A semaphore in `scheduler` | `transport` and `catalog-voter` are below that crate, and need it too. |
| An asynchronous one | The leader's queue moves by ticks and the lobby holds sockets, so neither has a task for each waiter. |
| **A pure one in a crate of its own, `fairness`** | Chosen. It keeps the counts and the order. Each caller keeps its own exceptions, such as the leader's extra ticket. |

Quotas, eviction, the lobby and the tickets now use it. A waiter gets spare permits as they come back, which made a polling loop for COPY unnecessary.

**A wrong guess:** that "the key that holds fewest, and then the oldest claim" is fair. With one permit everybody holds none when it comes back, and that is the order of arrival again.
So among equals a key counts as having arrived when it was last served.

**Not moved.** Session turns take a permit for every poll of every session, and change it in the middle of a turn when a thread leaves its pool. One lock and a few allocations there would be on the path of
the shortest statements. That cost was reasoned, not measured. The line of large statements serves the smallest first, and its holders' sizes change without its knowledge. Little of it would have been shared.
