# What a small commit waits for

## The problem

Transactions alone were to reach 1,500 a second on 16 nodes, and a one-row INSERT was to take four round trips. The transaction of `--workload tenants` has two INSERTs and two UPDATEs, which with BEGIN and COMMIT are six messages from its client.

On a quiet machine, a812e062 reached 2,175 a second with 100 writers, at 9 ms of CPU each, and 784 with 16 writers on 11 busy cores (one run each, at 4 GB). So commits are grouped well, and sixteen writers are bound by the wait of one transaction.

## Where its CPU goes

This is a profile of 300 transactions a second, on a machine that was not quiet. The nodes' threads were woken about 110 times for each.

| threads | share of the CPU | the largest parts, as shares of all |
|---|---|---|
| `io` | 30% | 13% in the kernel, for sockets and wake-ups. Raft's core 1.8% |
| `session` | 29% | planning 5.0%, binding 3.3%, parsing 2.4% |
| `short` | 23% | the lookups of the two UPDATEs 5.6% |
| the voters' disk threads | 17% | applying 13%, which five voters each do. The log 1.1% |

## The round trips

| step | before | now |
|---|---|---|
| An intent, unless the node has a spare one | 2 | beside the snapshot |
| The snapshot | 2 | 2 |
| The commits up to that snapshot, if others write too | 1, to a follower that may be a sync behind | in the snapshot's answer |
| The commit | 2 | 2 |

**The intent and the pin are asked for side by side.** The intent came first because an empty cluster lays its shards out anew when a node joins, unless an intent is open. But any row does the same. So only a pin that sees no row in any table is taken again.

**The answer to a pin brings the small commits that its node lacks** (`Request::PinAndPull`). The leader has them in memory. A node asks in that way only within a second of a small commit, so other clusters send no more bytes.
The answer goes to the one task that writes the node's copy, in place of the pull that it may be waiting for (`catalog-copy/src/offer.rs`). A second writer would have had to agree with it about positions and half-written updates.
The pull of a node's own commit is gone too.

`streams::an_insert_of_one_row_waits_for_two_calls_after_a_pause_and_in_a_stream` counts the calls in virtual time. A unique key still costs a lookup.

## What it gains

Almost nothing on one machine, where a round trip is a fraction of a millisecond. These are three alternating runs of 8 seconds at 2 GB, with 16 writers. The new build also has the look at the disk of [bugs/3103](bugs/3103-a-commit-went-into-the-reserve.md).

| | before | after |
|---|---|---|
| transactions a second | 1,024, 1,029, 951 | 1,045, 1,041, 1,025 |
| cores of the `io` threads | 2.6, 2.4, 2.3 | 2.4, 2.2, 2.2 |
| all cores | 11.1, 11.2, 11.1 | 11.1, 11.3, 11.1 |

**So 1,500 from sixteen writers is missed.** We had guessed that the wait for a follower was 2 or 3 of a transaction's milliseconds. It may only have moved, to the nodes that an UPDATE calls, which still pull from followers. That was not measured.
A transaction takes 15 ms, and would have to take 10.7. About 7 are CPU in a row, by the profile, and it has no part of more than 5%. The rest are wake-ups and two syncs in a row.

| left out | why |
|---|---|
| Sending entries while the leader syncs them | It would save a sync, but the vote fence rests on the present order ([bugs/2500](bugs/2500-syncs-outside-rafts-core.md)) |
| All nodes pull from the leader | Its one `io` thread would do the work of five |
| Followers apply in larger batches | They serve the feed, so statements would wait for that |
| A point plan on the session's thread | It saves two wake-ups in a row for each UPDATE, but that thread must make no call on a file |
