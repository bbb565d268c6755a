# Whole columns through a client

**The problem.** Where the nodes cannot reach the files, `load` and `export` took 23 and 32 times DuckDB's time on four nodes of 8 threads. Each value was written and parsed by itself in COPY's binary format, numerics in base 10,000,
and an export sent a message for each row. On a node, one task each routed the rows, packed them for a retry, and wrote segments.

**The roofline.** DuckDB takes about 11 s of CPU to load `lineitem`, and 8 s to export it, on any number of cores. Through one node of eight threads, a load can take three times DuckDB's time on 32 only if that node needs under about 9 s.

| Option | Gain | Price |
|---|---|---|
| Several connections | Uses all nodes' cores | Needs a transaction that spans connections. The CPU in all stays |
| Flight | Exists | A second port, login and TLS for the command line |
| Arrow's IPC within COPY | A standard | Each of its types, dictionaries and codecs must be bounded again for this path |
| **Binary COPY whose tuples are blocks of rows** | Keeps the framing, its limits and its errors | A format of ours. Numerics of no declared scale, arrays and documents still go by rows |

CPU seconds for `lineitem`, 6 million rows, on four nodes of 8 threads:

| | load: all | coordinator | client | export: all | coordinator | client |
|---|---|---|---|---|---|---|
| before | 43.5, 47.6 | | | 40.2 | | |
| segments and row groups written by several tasks | 43.6 | 27.8 | 7.5 | 36.9 | 7.5 | 23.4 |
| and blocks, with routing and packing on several tasks | 22.9 | 12.6 | 2.5 | 16.7 | 2.9 | 8.8 |
| in a location instead | 17.2 | 4.2 | 0 | 7.9 | 2.0 | 0 |

**The aims of 3 and 2 times DuckDB's time are not shown.** No 32 idle cores were to be had. With everything on four busy cores, a load took 3.0 times DuckDB's time in one run and 3.9 in another, and an export 2.0 times.
In a location they took 1.2 and 0.8 times. The coordinator's 12.6 s, and 14.6 s in the second run, are above the roofline's 9 s, so a load through a client probably still misses its aim.

**Writers.** A task for each worker would make a segment for each worker in every shard, and lose the rows' order. Each range of hashes belongs to one task instead, so a node has as many writers as shards at most, and makes the same segments as before.

**Answers.** A long answer in any format is encoded by up to four tasks, on nodes with 512 MiB or more. Its own gain was not measured.

**What is left.** About a quarter of the coordinator's time is Zstandard, for the rows that it keeps for a retry and for the wire.
