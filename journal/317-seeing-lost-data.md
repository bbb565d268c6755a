# Seeing lost data, and who holds up a drain

**Problem.** With a table's files gone from all replicas, every shard showed `ready` and the metrics looked sound. A query gave XX001 only after 16 s of retries, and named a
file. And a drain waited for over 200 s with nothing to say why.

## Lost data
The catalog already knew: each segment lists its holders, and the scrub takes a holder off the list. Nothing showed it. The options were only reasoned.

| option | why not |
|---|---|
| each node reports on its own replicas | Data whose nodes are all gone has nobody to report it. |
| the state machine keeps a count for each table | Every step that touches a holder or a member would have to keep it right, and who is down is not in the state. |
| **a voter goes through the listings when asked** | Chosen, as for `shardline.moves`. It costs nothing until somebody looks, and then time in proportion to the number of segments. |

`shardline.shards` asks for the report only if the query reads `state` or `is_owner`. The metrics need no password, so only the leader has them, keeps a report for 10 s,
and names tables by their id. The views are not cached, and a large catalog was not measured.

XX001 is given only after every holder has said that it has no sound file, so waiting for a node to come back is pointless. The statement now tries each replica once and
gives up. The scan that finds a file lost also tells the catalog: a damaged file of the right size would otherwise show as sound until the next day's scrub.

## Transactions
The leader keeps only the oldest version that anybody renewed, and not who did ([021](021-pins-and-leases.md)). Sending names with each renewal would cost bytes all the
time. So each node lists its own transactions, and `shardline.transactions` asks all nodes when it is read, as `shardline.queries` does.

A simulated drain confirmed the cause: with one idle transaction open, the node stayed `draining` with no replicas for 90 s, and was `drained` within a minute of its end.
There is still no statement that ends another session's transaction.
