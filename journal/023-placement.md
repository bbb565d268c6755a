# Where shards go

**Problem.** A join waits for its busiest node, so the copies that queries read must be even. Copies must span failure
domains, and a change of members should move little.

## Options (only the last was built)

| Option | Why not |
|---|---|
| Consistent or rendezvous hashing | Even only on average. With a handful of shards a node, some node gets about twice its share. |
| A minimum-cost flow | Optimal, but domains and unequal shards do not fit it simply, and few could read it. |
| **Keep what is there, then repair greedily** | Chosen. |

Four passes: drop copies that are surplus or crowd a domain; give missing copies to the emptiest node of a new domain; move
copies from the fullest nodes to the emptiest; then even out the reads by reordering each shard's copies, which moves no data.
The last pass hands reads along a chain, because a busy node may share no shard with an idle one.

Tests hold it to this: a fresh map has exactly four first copies on every node, up to 1,000 nodes; any change of members
ends across domains, and asking again moves nothing. Within one domain, growing copies only what the new nodes end up with,
and losing a node copies at most 1.2 times what it had.

Four shards a node is the low end of the design's range. A load makes a file for every shard, so eight would halve them.

## Moves

The catalog has steps, not moves: begin a copy, record what it holds, complete it, make it first, drop one. Each may be
repeated, and the state machine refuses one that would endanger data, so a mover remembers nothing and two may run at once. A
test runs random steps, writes, truncations and collections against replicas that delete whatever they are told is not
needed, and checks that every version above the horizon finds each of its segments on two of its copies.

## Splits

The first idea was to give two children their parent's files, and filter them by hash until compaction rewrites them.
Journal 101 says why splits were built otherwise.
