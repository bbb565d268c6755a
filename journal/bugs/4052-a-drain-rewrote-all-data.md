# The drain of one machine in fifty rewrote all data

**Who found it.** An independent run on 400 nodes, whose joins waited three to six times as long during a drain although no copy was under way.

**Cause.** With a few nodes less, some node must read five shards. That passed the limit of a fifth above the average, so every shard was split, with two commits each, before any replica moved.

**Fix.** Where nodes share machines, the limit applies to the machines ([4051](../4051-machines-are-kept-even.md)).

**Test.** `a_drain_splits_nothing_where_nodes_share_machines` in the simulation, and `machines_are_split_only_once_they_have_grown_by_a_fifth` in `placement`.

**Cost.** Single nodes of such a cluster can be a quarter above or below the average.
