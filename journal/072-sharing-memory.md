# Sharing one pool among queries and operators

**Problem.** With first come, first served, one query takes the pool, and within it the first join does. Nothing can take memory back from a
finished hash table. The options here were reasoned about, not measured against each other.

- **Equal shares for all accounts:** no. Caches and idle queries would halve what a lone query gets.
- **Max-min fair shares:** chosen. An account may have all that the others do not want. One that was refused in the last half second counts as wanting a
  full share. Holders above their share are refused at their next batch, and spill. A join that is already probing keeps its table.
- **Dividing a query's share among its operators by plan:** no, since it would trust estimates. Instead an operator stops at three quarters of what it could have, and
  a spool at half, so the next one always finds something. A spilled join holds little until its inputs have ended and freed theirs.

Each operator also has a floor that it takes without asking (256 KiB to 2 MiB, by the share), and batches shrink with the share.

Peaks in MB as jemalloc counts them, on one lane, for inputs of 11 to 45 MB a side (`tests/memory_held.rs`):

| pool | nothing | 3.1 | 16.8 |
|---|---|---|---|
| full join | 0.4 | 1.8 | 11.5 |
| five joins in a row | 0.4 | 3.0 | 16.5 |
| aggregation | 0.3 | 2.5 | 12.9 |
| sort | 0.7 | 2.5 | 13.0 |
| window over one partition | 0.8 | 2.6 | 13.0 |

Spill files hold bare buffers instead of Arrow IPC, whose 315 bytes a message (journal 002) would weigh on records of a 32nd of a batch.
