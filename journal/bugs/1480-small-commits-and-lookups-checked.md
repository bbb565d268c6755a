# Small commits, lookups and stopped stages, checked against the promises

Someone who wrote none of them checked inlined commits, bookmarks, point plans, stopped stages and locations. The runs found three bugs, which are mended.
No acknowledged write was lost. The machine's 32 cores had a load of 50 to 240, so rows and errors were judged, and no waits.

## What was run

Nodes were processes of 128 MiB. About 180 steps killed or paused a node or the leader, killed all nodes, added or drained one, or held flushes back.

| Promise | Clients | Size |
|---|---|---|
| P1, P2, P9 to P14, and [docs/transactions.md](../../docs/transactions.md#small-commits) | Transfers with a ledger, counters, and writers beside `TRUNCATE` and `ALTER TABLE`, both inlined and on files. Snapshots and backups must have each acknowledged write and no failed one. Totals kept by a bookmark must equal the table's | 182,000 requests |
| P13 to P17, and [docs/performance.md](../../docs/performance.md#selective-queries) | Random writes, savepoints, schema changes and lookups through changing nodes, each also sent to PostgreSQL. Old snapshots and bookmarks are compared with saved rows | 14,000 answers |
| Upgrades | Both of those on d989894, killed under load and reopened by the new build | one run |
| P3 and P17, and [docs/performance.md](../../docs/performance.md) | Skewed, range, as-of and recursive queries with `random_stops`, also as the source of writes | 1,076 runs |
| P22, and [docs/files.md](../../docs/files.md#locations) | `COPY` from and to a folder. DuckDB reads the exports | 88 loads, 229 exports |
| P5 to P7 | A separate run with loss of power, old, hung and full disks, damaged files and cut links | 20,450 requests, 36 faults |
| P8 | A reader, a writer and a bookmark outlive a split and the loss of two of the first three nodes | one run |
| P4 | 150 clients commit 230 KB each while a voter is paused | at most 67 MiB |
| P15, without faults | The fuzzer, from seeds 750200, 760300 and 770400, on up to 12 nodes. Keys of 20 types looked up by values of related types | 4,300 and 678 statements |

The transfers, the comparisons with PostgreSQL and the copies were repeated after the last mend. S3, Flight and clusters large enough to need a grid were not checked.

## What was found

**Inlined commits used up the disks' reserve.** Once files were refused with 53100, 41 inserts of 150 KB still succeeded, and left no free byte on any voter.
Writes then failed with 40003, and in a longer run reads and `DROP TABLE` with 58000. The limits on inlined rows never looked at free space.
Now the same run gives 53100, and the reserve stays. It also stays when small commits alone fill the disks.

**`shardline.deleted_rows` took `NOT NULL` from the present table.** Delete a row with a NULL, and add the constraint. `5 NOT IN (SELECT v FROM shardline.deleted_rows(..))` was then true.

**Backups failed without any fault**, 3 of 11 in one run, with "unexpected EOF in COPY data". The client took one block from each message, and a message may complete two.

## The tests that had been changed

Nearly every fault test of real processes had been moved to files, so that small writes would still meet its fault. That kept each as strict, but left the default setting untested, and hid the first bug.
Fifteen of them now run [both ways](../../tests/writes.rs).

| Test | Verdict |
|---|---|
| `searches.rs` | It had become weaker: the arms of an OR no longer had to spill. They must again, with less memory |
| The simulation's `overload.rs` | Its new excuse is right, since a stalled majority gives no verdicts. But it asked for the voters by a query, which shifted each seed's timing. It now reads them directly |
| `browsing.rs` | As strict for what still exists. The greedy queries that it dropped give an answer or an error within 59 MiB |
| `feed.rs` in `catalog-copy` | Stricter: the same end, and a bound on each step |
| `growth.rs` | As strict for all that is stored |
| `bytes.rs` | As strict for each technique that it had. It does not measure point plans |

## Wrong guesses

- That inlining made inserts into a table of 1,500 numerics run out of memory. On files they reach the same 110 MiB, and also get 53200 at times.
- Probably, that a node once held 169 MiB. The sampler went on reading the id of a killed process. Once it told the two apart, it saw other programs under such ids three times, with up to 104 MiB.
  Three more runs of the same clients had no node above 48 MiB. The first sample itself cannot be traced.
