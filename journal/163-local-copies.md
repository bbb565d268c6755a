# Not sending a node the rows that it has a copy of

**Problem.** Every shard is on three nodes, yet a broadcast sent all rows to all of them. On three nodes, every byte of it was wasted.

Only the last option was built.

| Option | Why not, or why |
|---|---|
| Choose each attempt's owners so that less moves | One shard map serves all tables, so a row's sender and its receiver move together. |
| Plan a table as replicated if every node has all of it | The simplest, but it does nothing on four nodes, or with one of four avoided and a fifth added. |
| Skip receivers inside the broadcast's tree | The root sorts all shards' rows together, and that saves more (entry 164). |
| **A receiver runs the scan on its own copies; owners send each shard straight to those that lack it** | Chosen. |

- It is a flag on a broadcast or a gather, so the search, the validator and EXPLAIN see an ordinary one. The input must be a scan with
  filters and maps that are not volatile: any holder then makes the same rows, and raises the same errors.
- A filtered scan is still held and measured first. If the flag then wins, the scan is run again and the held result is not read.
- The proof of a stage holds in a stronger form. A sender counts a shard once for each node that it sends it to, a receiver counts those that it
  reads, and the sum must be every shard once for each receiver. So two nodes that disagree about who holds what fail the query.
- A forced `join_strategy` never uses it, and it is not even priced beyond 20 nodes.

Larkspur, 2.76 GB, nodes of 128 MiB on a busy machine, every answer right. Bytes are single runs on loopback, with the client's. CPU is
for all 22 queries, in two runs.

| nodes | geometric mean, MB: with | without | all 22, MB: with | without | CPU, s: with | without |
|---|---|---|---|---|---|---|
| 3 | **0.037** | 0.131 | 9.4 | 12.9 | 5.8, 6.5 | 6.1, 6.4 |
| 4 | **0.154** | 0.174 | 14.1 | 15.5 | 5.8, 6.3 | 6.2, 6.3 |
| 8 | 0.281 | 0.282 | 21.1 | 21.4 | 6.1, 6.4 | 6.2, 6.2 |
| 16 | 0.462 | 0.452 | 32.1 | 31.9 | 7.3, 7.3 | 7.3, 7.6 |

It stays, for clusters of up to four nodes, which is how most start. On 8 and 16 the differences are noise.

**Wrong guesses.** Entry 161 expected three times the scanning to show in the CPU. It does not. And we expected two thirds to be saved on
four nodes, and got a ninth: only broadcasts of plain scans gain, and not shuffles, broadcasts of joins, or the answer itself.
