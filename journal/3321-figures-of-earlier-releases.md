# Figures of earlier releases

The manual gives only figures that were measured on the present code. These stood in the README and the manual of cfbf0406, and were measured on several earlier builds.
[1860](1860-where-it-stands.md), [1143](1143-earlier-runs-on-one-machine.md), [1144](1144-earlier-runs-on-many-machines.md) and [3040](3040-where-the-time-goes.md) name the builds.

## Against its peers

On the 22 joins of the Larkspur workload, 16 nodes and 2.76 GB, as geometric means:

| | bytes between nodes | wait against DuckDB on one machine |
|---|---|---|
| **Shardline**, 128 MiB a node | **0.37 MB** | **0.7 to 0.9 times** |
| Cloudberry 2.1 | 12.9 MB | 4.8 times |
| Spark 4.3 | 19.4 MB | 29 times |
| Ballista 54 (20 queries) | 21.4 MB | 4.5 times |

`shardline bench --nodes 16 --memory 128MiB --gb 2.76` measures ours on data of the same shape. It needs `pip install duckdb`.

| More figures, from single runs on one machine of 32 cores | |
|---|---|
| 400 nodes of 128 MiB, 69 GB | A join moves 5.8 MB, and waits 1.3 times as long as DuckDB |
| The same, at 6,000 joins an hour beside loads and a rebalance | The slowest 1% of short joins wait 0.5 s, and of heavy ones 2.8 s |
| 16 nodes, 11 GB, 1,000 joins and 200 transactions a second | Over ten minutes, the slowest 1% wait 0.37 and 0.29 s |
| All 99 queries of TPC-DS at scale factor 10, on 8 nodes | 0.9 times DuckDB's CPU |

## Benchmarks

`shardline bench` starts a cluster, loads a workload, asks its queries, and checks the answers against DuckDB.
It fails if an answer is wrong, a request fails, or a node passes its budget of memory.

```sh
pip install duckdb duckdb-extension-tpcds       # the second only for TPC-DS
shardline bench --nodes 16 --memory 128MiB --gb 2.76
```

| `--workload` | what it is |
|---|---|
| `larkspur` | The default: a retailer's warehouse with uneven keys, and 22 joins of its analysts |
| `harder` | Larkspur with fresh literals, shapes that change or never recur, and loads that update and delete |
| `live` | Larkspur with dashboards' joins and small transactions beside the analysts |
| `night` | A parcel carrier's warehouse with text and UUID keys, rows of 40 columns in no order, 16 queries as dbt and BI tools write them, and [a night of writes](#the-night) |
| `tpch`, `tpcds` | The data and queries of TPC-H and TPC-DS, at `--scale`. These are not audited results |

| option | use |
|---|---|
| `--dir DIR` | Keep the cluster and DuckDB's copy for the next run. Once a workload has written there, others refuse it, so copy a freshly loaded directory for each |
| `--binary FILE` | Measure another build with this driver |
| `--dsn DSN,..` | Use a running cluster. Its CPU, memory and files are then unknown, and show as zero. `--oracle FILE` keeps DuckDB's copy |
| `--set NAME=VALUE`, `--before-load SQL` | Change a setting, or the layout of the empty tables |

The figures are **single runs** on virtual machines with 32 cores, 128 GiB and an ext4 disk, against DuckDB 2.0. Those for 69 GB are from Intel Xeons, and the others from AMD EPYCs.
The hosts had other tenants, so expect a ratio to vary by a quarter. [The journal](1860-where-it-stands.md) has the details, and the runs that failed. [Scaling](#scaling) has the figures for many machines.

### Each query alone

Without `--per-hour`, each query runs three times, and its medians count. DuckDB's figures are those of a second run on its own tables with all cores, up to a whole result in its own format.
Our wait ends when the client has the last row as text. A query that is refused, fails or is wrong is named, and left out of the means.

```sh
shardline bench --nodes 16 --memory 128MiB --gb 2.76
shardline bench --nodes 16 --memory 4GiB --domains 3 --gb 11 --seed 7 --idle 15 --variants 1
shardline bench --nodes 400 --memory 128MiB --gb 69 --seed 11 --idle 100 --dir big
shardline bench --workload tpcds --scale 10 --nodes 8 --memory 4GiB
```

| geometric means, without [reuse](../docs/performance.md#derived-tables) | wait, s | against DuckDB | CPU, s | against DuckDB | MB between nodes |
|---|---|---|---|---|---|
| Larkspur, 16 nodes, 2.76 GB | 0.033 | 0.70 | 0.23 | 1.25 | 0.37 |
| Larkspur, 16 nodes, 11 GB | 0.049 | 0.92 | 0.38 | 0.87 | 0.62 |
| Larkspur, 400 nodes, 69 GB | 0.207 | 1.32 | 3.52 | 1.29 | 5.8 |
| TPC-DS, 8 nodes, scale factor 10 | 0.072 | 0.79 | 0.68 | 0.90 | 0.16 |

Every answer was right. The 69 GB loaded in 178 s, and no node took more than 80 of its 128 MiB. `--idle` leaves time for the compaction that follows a load.

All 99 queries of TPC-DS run. The worst by CPU are q04 (3.8 times DuckDB's), q38 and q39 (2.6).
Its data comes from the `tpcdsgen` crate, and its tables and queries from DuckDB's extension. Facts are sharded by item, and each closing ORDER BY is made total.

#### The night

After its queries, `--workload night` runs seven statements in turn: `CREATE TABLE AS`, `MERGE`, `UPDATE` and `DELETE`. After each, a checksum of every value in the written table must equal DuckDB's.
Our CPU time includes the compaction that follows a statement, and DuckDB's includes a checkpoint. The statements write only tables of their own and drop them at the end, so `--dir` can be used again.

```sh
shardline bench --workload night --nodes 16 --memory 256MiB --gb 3
shardline bench --workload night --gb 1 --only s3_merge_feed       # no queries, and the statements up to this one
```

### The mix

With `--per-hour`, queries arrive at random by their weights, however slow the cluster is, over 300 connections. A wait counts from when the query was due.
A failure or a wrong answer waits for ever. Several rates make phases, and `waits.svg` draws every wait.

```sh
BIG="--nodes 400 --memory 128MiB --gb 69 --seed 11 --dir big"
shardline bench $BIG --per-hour 6000 --seconds 150 --at 0:loads,20:rebalance --variants 1
```

| 6,000 an hour | queries, all right | median, s | slowest 1%, s | its aim |
|---|---|---|---|---|
| short | 173 | 0.06 | 0.52 | 2 |
| medium | 59 | 0.23 | 2.4 | 8 |
| heavy | 24 | 0.51 | 2.8 | 16 |

Meanwhile each load took at most 2.3 s, and the rebalance moved 9.4% of the replicas in 8 s. With those and the building of derived tables, a query cost 6.0 s of CPU and 37 MB on the wire.

![Every wait of that run, with its loads and its rebalance](3321-waits.svg)

| event | what happens |
|---|---|
| `loads` | Every minute, a transaction adds a 3,000th of the orders, in the last 60 days |
| `rebalance` | A ninth more nodes join |
| `kill`, `pause` | The last node is killed, or the one before it stops for 30 seconds. No client connects to those two |

An answer is right if it is DuckDB's for some number of loads, from those acknowledged before the query was sent to those whose COMMIT was sent before it ended.
Answers are judged after the clock has stopped. Memory is anonymous resident memory, sampled from outside.

#### The harder mix

- No text is asked twice.
- A fifth of the queries are ad hoc: random joins, groups and filters, whose shape never recurs. Bytes are reported for them and for the recurring shapes apart.
- Halfway through, the recurring shapes are replaced by others. Only the lookup of one order stays.
- Each load also updates and deletes rows of three facts and five dimensions.

`--climb` runs each rate by itself. It stops when the slowest 1% of short, medium or heavy queries wait over 2, 8 or 16 s, a query fails, or a load takes over a minute.
Later steps meet shapes that the cluster has seen, so confirm the result with one run on freshly loaded data.

```sh
shardline bench $BIG --workload harder --per-hour 24000 --seconds 120
```

**At 69 GB, 32 cores do not keep the aims at 24,000 an hour.** A query costs 6.3 s of CPU, so they are full at about 18,000. In that run the slowest 1% waited 4.3, 108 and 112 s by class, and loads took 40 s.
All 803 answers were right, none failed, and no node took more than 93 MiB. Two minutes are too few for derived tables to pay for themselves at this size, and longer runs have not been measured.

### The live workload

Three streams arrive at random, each over its own connections. The aims for the slowest 1% are 250 ms, 1 s and 30 s.

| stream | default | what it is |
|---|---|---|
| `--joins` | 1,000 a second, 500 `--connections` | [Twelve shapes](../crates/workloads/larkspur/dashboards.sql) of three to six tables, with fresh literals and Zipf keys. Half of the queries filter by something other than a distribution key. One in 20 reads a fiftieth of the days |
| `--commits` | 200 a second, 100 `--writers` | Seven statements that insert, update and delete about 65 rows of five tables, in 5 KB of text. Retries after a conflict count in the wait |
| `--per-hour` | 2,000 | The analysts' 22 joins, with fresh literals |

A request that finds no free connection for 30 s is never sent, and has failed. The report gives the waits of each shape, and for each minute the rates, CPU, bytes, memory and files. `--at` takes `kill`, `pause` and `rebalance`.

Two joins a second (`--checks`) and all of the analysts' are checked. Each runs in a transaction with two more queries, which find out which commits its snapshot holds, and add up their rows in all five tables.
The snapshot must hold every acknowledged commit, nothing uncommitted, and no transaction in part. The answer must be DuckDB's for those commits. At the end the whole tables are added up.
The checks' queries count in the CPU and the bytes.

```sh
LIVE="--workload live --nodes 16 --memory 4GiB --domains 3 --gb 11 --seed 7"
shardline bench $LIVE --seconds 600
shardline bench $LIVE --joins 0 --per-hour 0 --checks 0 --commits 1000 --seconds 30    # transactions alone
```

| ten minutes | a second | median, s | slowest 1%, s | its aim |
|---|---|---|---|---|
| dashboards' joins | 1,002 | 0.022 | **0.37** | 0.25 |
| transactions | 200 | 0.051 | 0.29 | 1 |
| analysts' joins | 0.6 | 0.18 | 1.7 | 30 |

No request failed, and all 1,540 checked answers were right. **The joins keep their aim for five minutes, and then miss it:** their slowest 1% goes from at most 0.14 s to as much as 0.74.
Over the run, the busy cores rise from 22 to 27, the files from 14,000 to 37,000, and the voters' files from 0.6 to 2.1 GB together. Longer runs at this size have not been measured.

A node's memory grows until its caches are full, which took two minutes at 128 MiB and nine at 1 GiB. Over 45 minutes on three nodes of 128 MiB, no node passed 91 MiB, the number of files followed the rate of commits,
and the voters' files did not grow after minute 13. Those nodes shared two cores with other work, and took only half of the 65 commits a second that were due, so [that run](bugs/2480-what-grows-under-small-commits.md) says nothing about waits.

Transactions alone reached 520 a second, on a host that was short of CPU. Each moved 68 KB, which is 13 times its text.

#### Uneven tenants

`--workload tenants` takes the same options, but has no analysts. It is a help desk with 4,095 tenants, of whom one has 15% of the tickets and gets as much of the queries. Its tables are distributed by tenant, by text and by plain ids.
Of its [nine shapes](../crates/workloads/helpdesk/dashboards.sql), two read most of a tenant's rows, and five lead from them to a table on another key. A transaction has four statements.

```sh
shardline bench --workload tenants --nodes 16 --threads 2 --memory 4GiB --domains 3 --gb 2 --writers 16 --seconds 600
```

### Held-out workloads

Two more workloads, in [benchmarks/held_out](../benchmarks/held_out), are for judging a build. Nothing is tuned to them, so do not read their queries while you work on speed. Each starts a cluster, and checks its answers against DuckDB.

```sh
pip install duckdb 'psycopg[binary]'
benchmarks/held_out/claims.py --gb 3                    # text keys and wide rows: 16 queries and 6 writes, by CPU and bytes
benchmarks/held_out/helpdesk.py --rates 500:100,1000:200 --kill     # joins and transactions a second, of uneven tenants
```

### Loads and exports

TPC-H's `lineitem` at scale factor 1, as one Parquet file, on four nodes of 8 threads. These are medians of three, in seconds.

| | DuckDB | by the nodes, in [a location](../docs/files.md#locations) | through the client |
|---|---|---|---|
| `shardline load` | 1.19 | 1.11 | 2.23 |
| `shardline export` | 1.24 | 0.38, into a folder of files | 3.94 |

### What spilling costs a join

    cargo test --release --test cluster -- --ignored --nocapture spilling_cost

It joins a table of over 512 MiB with itself, on one node with two threads. The aim is at most three times as long with 128 MiB as with 8 GiB.
These are medians of three runs of an earlier release, on a shared machine whose spill files stayed in the page cache.

| rows | 128 MiB | 8 GiB | ratio | ratio of CPU time |
|---|---|---|---|---|
| 4 million, with 128 bytes of text | 1.37 s | 0.69 s | 2.0 | 2.2 |
| 34 million of two integers, dense keys in order | 1.53 s | 1.02 s | 1.5 | 1.9 |
| the same, shuffled | 1.62 s | 2.19 s | 0.74 | 0.90 |
| the same, with sparse keys | 2.31 s | 6.28 s | 0.37 | 0.54 |

**Wide rows do not always meet the aim:** on other machines the first ratio was from 1.8 to 4.1. A ratio below one says that the table in memory is too large for the processor's cache.

## Scaling

How Shardline behaves on many machines, and what 69 TB would need. [Benchmarks](../docs/benchmarks.md) has the figures for one machine.

Each figure here is from a single run. Those from [400 nodes on slow links](#400-nodes-on-slow-links) to [From 100 to 1,000 nodes](#from-100-to-1000-nodes) are of much earlier builds, which [the journal](1144-earlier-runs-on-many-machines.md) names.
The machines were virtual, with 2 cores each and 2 to 3 ms between them. Their processors differed by up to a factor of two, and their traffic went through tunnels that used the same cores.

### Measure your own cluster

Start it as in [the operator's guide](../docs/operators.md), and give `shardline bench` its nodes' DSNs, separated by commas. Several machines can share the load.

```sh
shardline bench --dsn $DSNS --gb 69 --load-part 1/20      # and 2/20 to 20/20, each on another machine
shardline bench --dsn $DSNS --gb 69 --oracle larkspur.duckdb                                  # each query alone
shardline bench --dsn $DSNS --gb 69 --oracle larkspur.duckdb --per-hour 2000 --seconds 420    # the mix, with loads
```

To see where the time goes, run a sampler on each machine, and the phases through [phases.py](../benchmarks/time/phases.py). Then collect each machine's files in a folder of its own.

```sh
benchmarks/time/sample.py samples.jsonl.gz &              # on each machine
benchmarks/time/phases.py phases.jsonl queries $DSN       # on the client's; it needs psycopg
benchmarks/time/table.py results/*
```

The tables give each phase's shares of computing, messages, disk and idle time, and [when the nodes finished](../crates/planner/README.md#who-was-last-and-why) each stage.

### 400 nodes on 50 machines

Larkspur at 69 GB, with eight nodes of 128 MiB on each machine, and without [reuse](../docs/performance.md#derived-tables). All answers were DuckDB's. [The journal](3040-where-the-time-goes.md) has each stage, and the hardware's limits.

| | took | idle cores |
|---|---|---|
| The load, from all 50 machines | 289 s | 58% |
| Each of the 22 queries alone, once compaction has ended | 0.03 to 1.1 s | 53 to 95% |
| `CREATE TABLE AS` of a join with 1.7 billion rows, from ten times the data | 158 s | 23% |
| The same, with one process killed every 80 s | 246 s | 33% |

| the mix: slowest 1%, s (median) | short | medium | heavy | idle cores |
|---|---|---|---|---|
| its aim | 2 | 8 | 16 | |
| 6,000 an hour | 0.5 (0.15) | 0.9 (0.33) | 1.4 (0.58) | 87% |
| 12,000 | 0.9 (0.14) | 2.0 (0.65) | 1.3 (0.47) | 71% |
| 18,000 | **8.1** (0.23) | **8.4** (2.7) | 8.6 (1.4) | 55% |
| 30,000 | **5.4** (0.68) | **25** (18) | **28** (19) | 40% |

**The cluster is limited by coordination before its cores are full.** [The queue](../crates/memory/README.md#the-queue) admits as many statements on 400 nodes as on four, so loaders spent two thirds of their time in it.
A [replica group](../crates/planner/README.md#replica-groups) can have twice the mean number of nodes on one machine, and queries then wait for that machine.

### 400 nodes on slow links

The mix at 69 GB, on 50 machines with eight nodes of 128 MiB each. Each machine's link is limited to 200 Mbit/s, and 23 MB are loaded every minute.
The aims for the slowest 1% at 2,000 an hour are 2, 15 and 120 seconds. All 562 answers were right, and no node held more than 82 MiB.

| slowest 1%, s (median) | queries | short | medium | heavy |
|---|---|---|---|---|
| 2,000 an hour | 259 | 1.6 (0.15) | 2.7 (0.68) | 7.6 (0.92) |
| the same, with one machine's link at 20 Mbit/s | 118 | 1.7 (0.18) | 3.1 (0.82) | 7.4 (0.84) |
| 6,000 an hour, while a machine is destroyed | 185 | 2.6 (0.26) | 4.3 (0.95) | 7.5 (1.2) |

Queries leave a slow machine out after three seconds, and use it again ten seconds after it is mended. A query that runs while the link slows down starts again,
and a short one can then miss its aim: one took 2.8 s in another run. The queries that met the machine's end took 2.1 to 4.6 s. No client was connected to that machine.
Beside a heavy shuffle that never pauses, short queries wait up to 3 s.

#### What a forced strategy costs

Each query alone on 392 of those nodes, with `shardline.join_strategy` set and a `statement_timeout` of 15 s. Every forced query that ended was right.
The automatic plans' waits are the better of two unchecked runs. In a later run, query 20's shuffle ended in 5.2 s, and its automatic plan took 4.1 s just after a stopped broadcast.

| query | automatic | `shuffle` | `broadcast` |
|---|---|---|---|
| 02 | 0.1 s | 0.3 s, 8 MB | 0.1 s, 1.1 MB |
| 05 | 0.3 s | 0.4 s, 37 MB | 3.4 s, 776 MB |
| 06 | 0.1 s | 1.0 s, 101 MB | 0.1 s, 0.3 MB |
| 07 | 0.4 s | 0.4 s, 35 MB | stopped |
| 08 | 1.1 s | 1.1 s, 259 MB | 14.5 s, 3.5 GB |
| 09 | 0.6 s | 0.6 s, 65 MB | 5.7 s, 1.4 GB |
| 10 | 0.3 s | 1.3 s, 172 MB | 0.6 s, 79 MB |
| 16 | 1.9 s | 4.4 s, 572 MB | stopped |
| 20 | 1.4 s | stopped | 3.5 s, 701 MB |
| stopped, of all 22 | none | one | two |

### A wrong estimate

The same 400 nodes, with links that are not limited. 20 million rows are joined to the 1.8 million that pass a filter, which take about 190 MB in memory.
With `shardline.estimate_scale = 0.00002` the planner expects 36 of them. Bytes are the cluster's own count, and every answer was right.

| | moved | wait | spilled | peak memory of a node |
|---|---|---|---|---|
| true estimate | 115.0 MB | 0.64 and 0.68 s | nothing | at most 24 MiB |
| wrong estimate | **115.0 MB** | 0.65 s | nothing | at most 24 MiB |
| wrong estimate, `adaptive = off` | 35.5 GB | 17.9 s | 78.7 GB | 64 MiB |

### A shuffle larger than all memory

On those nodes, which have 53.7 GB together, a `DISTINCT` shuffled 57.6 GB of digests while one node was stopped for 0.9 s of every second.
After 12 s the query began again without that node's machine. It was right after 92 s in all, with 31.9 GB moved and 60 GB spilled, and no node passed 64 MiB.

### From 8 to 64 machines

One node of 1 GiB and 0.69 GB of Larkspur for each machine, each query alone. Figures are geometric means of each query's median of five runs. A separate pass found all answers right.

| machines | wait | moved |
|---|---|---|
| 8 | 0.057 s (0.049 to 0.066 on eight clusters) | 0.30 MB |
| 64 | 0.092 and 0.088 s | 2.7 MB |

So eight times the data on eight times the machines takes **1.6 times as long. The aim is 1.5.** Query 22 returns eight times the rows through one connection, and takes nearly five times as long.
Shuffles have smaller frames, which compress worse. `--encrypt` changed neither wait nor CPU, within a noise of about 5%.

### From 100 to 1,000 nodes

Eight nodes of 128 MiB on each machine, and all queries through one coordinator. CPU and bytes are totals, sent and received, with the two nodes' own shares of the work. Memory is what they held afterwards.

| nodes | data | queries | their time | leader: CPU, MB, memory | coordinator: CPU, MB, memory |
|---|---|---|---|---|---|
| 100 | 6.9 GB | 44, unchecked | 5 s | 0.5 s, 7, 38 MiB | 0.7 s, 11, 36 MiB |
| 392, on slow links | 69 GB | 44, unchecked | 26 s | 1.3 s, 15, 39 MiB | 2.5 s, 47, 27 MiB |
| 1,000 | 69 GB | 22, all right | 13 s | 0.7 s, 3, 35 MiB | 1.2 s, 22, 31 MiB |

Queries burden the leader and the coordinator little more on 1,000 nodes than on 392. Growing from 1,000 to 1,125 nodes moved 10.4% of the replicas in under 10 s.

**A large load does burden the leader.** Loading 69 GB took **565 s on 1,000 nodes, where the aim is 300,** because only about three COPYs run at once.
The leader used 461 s of CPU for it. A later load of 1,000 nodes, on only 40 machines, was stopped after 850 s with 16 of its 25 loaders done.

### 1,000 nodes on one machine

```sh
shardline cluster up --dir wide --nodes 1000 --memory 128MiB
shardline bench --dsn $DSNS --gb 10 --seed 12 --variants 1
shardline bench --dsn $DSNS --gb 10 --seed 12 --variants 1 --per-hour 6000 --seconds 70 --connections 64 --at 0:loads
```

This is one run on 32 cores, in memory-backed storage, with clients on 16 of the nodes. The 10 GB loaded in 63 s. Alone, a query waited 0.26 s, which is 4.4 times DuckDB's wait.
The catalog's leader was killed 30 s into the mix. All 129 answers were right, the longest wait was 0.78 s, and no node was seen above 40 MiB.

The limit is each node's fixed cost. The cluster took about four cores between the two runs, and a node has only 10 MB of the data to set against the cost of starting its part of a stage.

### 69 TB, on paper

None of this was run. At 69 GB the segments took about 6.2 GB for one replica, and we take that ratio to hold. Segments are cut at 64 MiB or 1,024
column chunks, whichever comes first; for orders that is about 30 MB.

| | 400 machines | 1,000 machines |
|---|---|---|
| disk for each, with three replicas | 47 GB | 19 GB |
| segments, after compaction | about 250,000 | the same |
| files on each | 1,900 | 750 |
| the catalog, at about 500 bytes a segment | 125 MB on each voter's disk | the same |
| a heavy shuffle (query 16, 550 GB): bytes for each link | 1.4 GB, or 1.1 s at 10 Gbit/s | 0.55 GB |
| its spill on each, if nothing fits | 5 GB | 2 GB |

Real data compresses less than Larkspur's, so multiply the first four rows by three or more.

**What would break first.**
1. A coordinator keeps 1.4 KB in memory for each segment that a transaction has written, and refuses more than a quarter of its budget. A nightly load of 2% is some
   thousands of segments, but the first full load would need 350 MB, or many transactions. A voter applies a commit in one go, and commits nothing else meanwhile.
2. Every voter serves the feed and also runs queries. During a load on 1,000 nodes a voter holds about 20 MiB more than other nodes, and the leader uses up to 60% of a core.
3. A whole answer passes through its coordinator's spool and one connection ([journal/173](173-large-answers.md)).
4. [A long statement](../docs/failures.md#long-statements) repeats one wave after a failure, and a wave has at least one shard for each node. So very large shards make that wave long. A step with a large broadcast is one wave until its first failure.

## Smaller figures

- A unique key made a bulk `COPY` about a tenth dearer and an `INSERT .. SELECT` about a third, and added about a millisecond to a small `INSERT`.
- Batching made one-row `INSERT`s about fifty times as fast. Pipelined `UPDATE`s and `DELETE`s ran at a few hundred a second.
- A numeric that carries its own scale was 2 to 4 times slower than one of a fixed scale, and about 25 times with over 38 digits.
- On four nodes, Larkspur's joins over Iceberg tables took 1.1 times DuckDB's CPU, and single queries 0.6 to 3.5 times.
- A large sort or window was 2 to 6 times as fast on 16 nodes as on one. From 4 threads to 32, a sort got 3.4 times faster, a window 4 times and a join at most 1.6 times.
- A distinct count over 600 million rows on 100 cores did not end in 30 s. The first read of a narrow table of 0.5 MB moved 66 MB on 400 nodes.
- A voter's file grew to 570 MB at 700 small commits a second. Beside unending reloads of a partition, inserts into others were 3 to 16 times slower.
- 1,000 partitions in one transaction took 10 to 25 s, and `pg_dump -s` of 2,000 took 8 to 19 times as long as in PostgreSQL.
- Refreshing a derived table of a join could cost five times the query, and a large build twenty times. Planning a top-N over eight tables could take 0.15 s.

## The shapes of rewrites

None of 80,000 queries differed from PostgreSQL. They were 2,500 from each seed: 101 to 111, 115 and 116 on 32 nodes, 201 to 216 on five and four in turn, and 301 to 303 on two.

| Technique | Queries | Rewrite | Queries |
|---|---:|---|---:|
| `broadcast_once` | 1,719 | a comparison below joins | 2,623 |
| `early_aggregation` | 10,716 | a copy | 2,231 |
| `fetching` | 8,721 | a derived table's difference | 2,547 |
| `few_receivers` | 7,154 | a join for each alternative | 1,818 |
| `grid` | 1,022 | a limit before a join | 1,919 |
| `hot_keys` | 8,864 | a partial top | 1,642 |
| `key_buckets` | 1,952 | a rollup | 1,867 |
| `late_columns` | 1,319 | a searched join | 14,803 |
| `local_copies` | 1,469 | a semi join for repeats | 4,534 |
| `null_keys` | 16,883 | a shared star | 1,582 |
| `passed_keys` | 1,601 | an as-of lookup | 2,688 |
| `point_lookups` | 12,831 | distinct aggregates apart | 1,305 |
| `reduction` | 6,242 | groups from the finest | 837 |
| `relays` | 3,723 |  |  |
| `replica_groups` | 14,071 |  |  |
| `sampling` | 10,212 |  |  |
| `shared_filters` | 3,417 |  |  |
| `thresholds` | 3,444 |  |  |

## One run that the manual gives only in part

`bench --nodes 16 --memory 128MiB --gb 2.76` on cfbf0406 moved 0.34 MB a join, with all 22 right. It also took 2.2 times DuckDB's CPU and 4.7 times its wait.
The machine had 200 runnable threads, and the queries began straight after the load, probably beside its compaction. So the manual gives only the bytes and the memory.
