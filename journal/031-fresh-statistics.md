# Statistics that keep themselves fresh, through one keeper a table

**Problem.** Every node plans queries, so every node needs every table's statistics. Those of `orders` take 77 KB, which is
31 MB on 400 nodes, so they cannot be published after each write. Yet a load may arrive as 400 parts through 400 coordinators.

## Who adds up the writes
These were reasoned about, not built, except the last.

| Option | Why not |
|---|---|
| Each commit carries the merged statistics | 31 MB for a one-row insert, and concurrent loads overwrite each other |
| Each coordinator gathers its own writes and publishes at 10% | With 400 equal parts no coordinator reaches 10%, and the range stays that of the first few |
| The catalog merges them | It would have to know what is in a row, and each report would pass through the Raft log |
| **A keeper: the first reachable copy of the table's home shard** | chosen |

A commit reports its rows to the keeper. The keeper publishes when it has gathered a tenth of the table, or half a percent
that has waited 20 seconds, since the newest dates are the ones that queries ask for. A commit that alone adds a tenth waits
for that, up to 2 seconds, so the next query is planned with it. A keeper that crashes forgets less than a tenth of the table,
until the next ANALYZE. Row counts never go this way: they are exact sums over the manifests.

## Size and cost
Measured on one shard of a 16-node Larkspur, in batches of about 800 rows, on a busy machine.

| | first version | now |
|---|---|---|
| encoded, orders (18 columns) | 94 KB | 77 KB |
| encoded, line items (9 columns) | 24 KB | 20 KB |
| collecting, ns a line item | 254 | 163 |

The sample is now compressed by column instead of by row, and at zstd's level 3 instead of 1. We had expected a quarter less,
and got a sixth. The first version counted frequent values on up to 512 rows of each batch, which in small batches is nearly
every row; now it thins out to one row in 16. Collecting still costs twice what writing the segment does (83 ns a row), so it
is the first place to look when loads must be faster.

The sketch of a held result uses the same code with 256 registers. Tests hold it under 50 bytes for ten keys and under 220 for
10,000 rows, and check that a key with 3% of the rows is found after merging 400 of them.
