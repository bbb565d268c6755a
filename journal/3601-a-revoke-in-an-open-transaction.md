# A REVOKE in an open transaction

## The problem

A statement in an open transaction went by its node's copy of the catalog. About 30 of 100 queries that were sent right after an acknowledged `REVOKE` still read the table.

## Options

| Option | Consequence |
|---|---|
| The `REVOKE` waits until every node has heard | Statements pay nothing. A silent node must be waited out by a lease, which puts a clock into a safety argument. |
| **Each statement asks the leader** | Chosen. It is the call that a statement outside a transaction makes for its snapshot. It is shared, and brings the admission ticket too. |
| Ask beside the statement's work, and hold its answer back | Hides the wait, but errors and side effects would have to be held back as well. |

A client of a cluster without users has no rights to lose, and asks nothing.

## The commit

My first version made the same call before every `COMMIT`. An existing test then failed: with the voters paused, the commit was never sent, and gave 58000 where it had given 40003. Every admin's commit would also have paid a round trip.
So the user's rights in the whole cluster are now a premise, `UserHas`, which the catalog checks with the commit. Only a transaction that has relied on grants makes the call, and then checks those again on its node (`access::Relied`).
The voters could have checked the grants too, but the rules of roles would then be part of a Raft command, and frozen.

PostgreSQL lets a write commit after its privilege was revoked. Here it fails with 42501. A transaction's own changes of rights do not count against it, nor does a privilege that it used only to read.

## What it costs

| A lookup by key, median of 300, three runs, on a node that does not lead | Alone | In a transaction |
|---|---|---|
| Round trips to the leader, before | 1 | 0 |
| Round trips to the leader, now | 1 | 1 |
| Before, optimised | 1.61-1.73 ms | 1.20-1.36 ms |
| Now, not optimised, on a busy machine | 5.4-6.3 ms | 4.7-5.6 ms |

So a lookup in a transaction now costs what one outside does, which the old build puts at 0.3 to 0.5 ms more on one machine. The last row is too noisy to show it.
An open transaction can no longer go on while its node cannot reach a majority of the voters.
