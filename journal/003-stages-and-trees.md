# How a query runs on many nodes: stages, trees and counts

**Problem.** A coordinator must start a plan on 400 nodes, learn that every exchange is complete, bring measurements
back for the next plan, and clean up after any failure, without any node's work growing like N².

The options below were reasoned about, with arithmetic, before anything was built. Only the chosen ones were built.

## Ending an exchange
| option | messages for one shuffle on 400 nodes | bytes, at 66 for a packet and as many for its ack |
|---|---|---|
| an end marker from every sender to every receiver | 160,000 | 21 MB |
| every sender reports to the coordinator, which tells every receiver | 800, all at one node | 0.3 MB |
| **row counts summed up a tree, totals sent down** | 800, at most 32 at one node | 0.3 MB |

The tree costs two more trips over its depth for each exchange. In return a receiver ends on a number, so a lost frame or a
dead sender cannot look like the end of the data.

## What each node is sent
A plan of its own, or **the same bytes for all**. With the same bytes the coordinator compresses once and the inner
nodes of the tree forward without decoding. Each node works out its own fragments, and the owner of each shard, from
the snapshot's shard map and a short list of avoided nodes. A node that disagreed about that would read a shard twice or not
at all, so every report carries a count and a checksum of the shards that it covered, and the coordinator compares their sums.

## Cleaning up
| option | why not, or why |
|---|---|
| a "free this query" message | needs a second mechanism, a lease, for a dead coordinator |
| **state lives as long as a channel from a parent is open** | success, error, cancel and a dead or cut-off parent are one path |

The danger is a node that wrongly gave up on its parent, dropped a held result, and is then asked for it by the next
stage. "I have no part of it" is also a legal answer, for nodes that never made one. So each stage names the nodes on which
each held result was made, and such a node answers with an error.

## Retrying
The whole attempt runs again, on the same snapshot. Retrying one fragment would be cheaper, but is right only if fragments
are deterministic, and ours are not: lanes and exchanges deliver rows in any order. SPARK-23207 is what happens otherwise.

## One mechanism for writes
COPY is a query whose leaf is the client's stream and whose sink writes segments. It shares routing, credit, spilling and
the proof of completion with every join.
