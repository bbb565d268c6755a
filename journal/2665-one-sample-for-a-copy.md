# A COPY is sampled once, where its rows arrive

## The problem

We profiled the model of [2664](2664-packs.md) with call stacks. These are shares of the nodes' CPU at 2668466f.

| | |
|---|---|
| Statistics: the sample is drawn (5), packed (6), and unpacked by the parent in the tree (7); sketches and merging (6) | 24% |
| Routing, encoding and decoding rows | 12% |
| The catalog, on voters and followers | about 12% |
| Encoding segments | 9% |
| Merges | 8% |
| Calls on segments' files | 6% |
| Parsing | 5% |

Every owner drew a sample of 1,000 rows for every COPY, and sent it up the tree, where all but 1,000 were dropped. An owner gets about that many rows of a COPY, so nearly every row was turned into values, transposed and compressed.

## The options

1. **Smaller samples on the owners.** An owner does not know its share of the rows. With a hot key it may need most of the 1,000, and a short sample would miss just the rows that matter. Not built.
2. **A cheaper encoding of the sample.** Without compression it would be about five times the bytes. Not built.
3. **All statistics on the node that takes the client's rows.** Sketches are 7% of a single COPY's CPU, and that node is already the one that bounds it. Not built.
4. **Only the sample there.** It costs that node one random number for each row. **Chosen.**

The owners' collectors have only sketches, and the sender's only a sample. They merge as any do, so no message changed. Every node tells from the stage whether a write is of this kind (`executor/src/client_rows.rs`), and only from cluster version 6 on.

## The result

Statistics fell from 24% of the old profile to about 4% of the new one. [2664](2664-packs.md) has the totals. We did not build this change alone, so its own gain is known only from the profiles.

Writes from queries still sample on every node. They pay that once for a statement, and not once for each of many clients. If an owner's few rows are inlined, the sample counts them a second time when they are flushed. The sketches stay exact.
