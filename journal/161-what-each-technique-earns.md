# What each way to send less earns

**Problem.** Every technique is code that can be wrong, and a choice that can be made badly. Until now none could be
switched off, so nobody knew which of them earned their place. `SET shardline.without` now switches each.

16 nodes of 128 MiB; bytes on loopback, single runs, at `ff466cf`. Each cell is the geometric mean of
**bytes without the technique, as a multiple of the bytes with all**, and in brackets the query that loses most. Every
run gave the same answers. Freight (`tests/freight.sql`) is a schema of our own, whose eight queries were written with
these techniques in mind; the other two were not.

| without | Larkspur 2.76 GB | TPC-H 0.5 | Freight | CPU without it, for the Larkspur or TPC-H query named |
|---|---|---|---|---|
| (with all: MB) | 0.48 | 0.082 | 0.175 | |
| reduction | 1.24 (16: 15.1) | 1.03 (22: 2.2) | 1.28 (6.7) | 2.8 for Larkspur 16, but 0.8 for 08 and 0.5 for TPC-H 22 |
| key_buckets | 1.09 (20: 2.2) | 0.99 | 1.00 | 0.8 |
| early_aggregation | 1.06 (09: 4.9) | 1.18 (13: 4.8) | 1.24 (5.1) | 1.7 for Larkspur 09, but 0.6 for 03, which it saves only a fifth |
| late_columns | 1.05 (13: 4.2) | 1.00 | 1.63 (51) | 2.1 |
| passed_keys | 0.98 | 1.35 (17: 67) | 1.52 (27) | 5.0 |
| shared_filters | 0.98 | 0.98 | 1.47 (22) | |
| fetching | 1.01 (13: 1.8) | 1.00 (09: 2.1) | 1.15 (2.0) | 1.0, and 0.8 |
| broadcast_once | 0.98 | 1.00 | 1.31 (8.6) | |
| few_receivers | 1.05 (17: 1.2) | 1.10 (16: 1.7) | 1.21 (3.6) | 1.5, and 1.6 |
| relays | 0.99 | 1.01 | 1.01 | |
| hot_keys, null_keys | 0.99 | 0.99 | 1.00 | |
| sampling | 0.98 | 0.99 | 1.00 | |
| **all** | **1.78** (13: 17) | **1.84** (17: 67) | **9.4** | 1.34 and 1.16 over all queries |

The same run twice differs by 2% in bytes and by a fifth in CPU. Techniques stand in for one another: without
`late_columns`, Larkspur 13 fetches; without both and the rest, it moves 17 times as much. TPC-H 19 is the one query that
they make worse, by 20 KB.

The last three rows earn nothing here, and are kept for what they do elsewhere. So is `local_copies`, which came later:

| technique | where | with | without |
|---|---|---|---|
| relays | 400 nodes, 200,000 rows sent to their shards | 2.0 MB, 1.2 s of CPU | 21 MB, 2.6 s |
| hot_keys | 16 nodes, a key with 30% of 400,000 rows: the busiest node against the mean | 1.02 times | 5.5 times |
| null_keys | 8 nodes, an outer join whose key is half NULL (`tests/bytes.rs`) | under 1.3 times | over 2.5 times |
| local_copies | Larkspur on 3 nodes, and on 4 ([163](163-local-copies.md)) | 0.037 MB; 0.154 MB | 0.131 MB; 0.174 MB |
| sampling | Larkspur with estimates 400 times too high: the worst query | 1.2 times its bytes | 2.3 times |

## Against the goals
By an outside count of bytes on loopback, with all 22 answers right. Larkspur, 16 nodes, 2.76 GB.

| | geometric mean | the worst query |
|---|---|---|
| as planned | 0.475 MB, 14.1 times fewer than the best peer | 03: 3.7 times fewer |
| estimates 400 times too low; too high | 1.01 times; 1.03 times | 1.20 times; 1.22 times |
| shuffles forced; broadcasts forced | 1.67 MB; 1.43 MB | the automatic plan is at most 3% above either |

After the changes of entry 164 the first figure is 0.451 MB; the rest were not measured again. The tag `baseline` moved 0.68 MB. In two alternating runs it took 0.40 and 0.46 s of CPU a query, and we take 0.39 and 0.41.
Query 03 is the exception, at 1.4 s against 0.8: its early aggregation merges only a third of the rows.

## A lighter codec
Entry 011 left this open. The trial (`e56e5e6`, removed by `7be8c19`) neither sorts a frame nor runs `pco`. Same cluster,
one run each on a busy machine; the slow link is one of 50 Mbit/s for all nodes together.

| | bytes | CPU | wait on loopback | wait on the slow link |
|---|---|---|---|---|
| **ours** | 0.47 MB | 0.36 s | 0.12 s | 0.20 s |
| light | 0.87 MB | 0.30 s | 0.09 s | 0.30 s |

The light one saves at most a sixth of the CPU, which is about the noise, and nearly doubles the bytes. It would also
need to know each link's speed. So there is still one codec.

## Not built then: sparing a node the rows that it has a copy of
It has been built since, and entry 163 has the measurements. This was the reasoning. With three copies, a broadcast could skip 2 of its N - 1 receivers for each shard: 13% at 16 nodes, and
0.5% at 400. But every node would scan three times the shards, a broadcast could no longer be encoded once for all, and
"every shard is read exactly once" would no longer be the proof of a stage. It would pay on three nodes, where nothing
needs to move at all.
