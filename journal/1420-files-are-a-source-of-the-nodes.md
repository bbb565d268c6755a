# Files are a source of the nodes

**The problem.** Every load passed through one client and one node. On 24 nodes of 128 MiB, loading TPC-H's `lineitem` (6 million rows, one Parquet file of 201 MB) took 53 s of CPU:
29 s on the coordinator, 9 s in the client, and at most 0.7 s on any other node. More nodes could not help. Nor could files be joined where they lie.

**The roofline.** A load must decode, shuffle and encode each row once. DuckDB, which does not shuffle, takes 11.5 s of CPU for that file. Spread evenly, about 20 s would be under 1 s for each of 24 nodes.

| Option | Gain | Price |
|---|---|---|
| Several connections that join one transaction | Needs no access from the nodes | The client's cores and link still bound it. A new protocol for sharing a transaction. No queries in place |
| A job of its own for loads, outside the planner | Could commit in pieces | A second scheduler, retry loop and proof of completeness |
| **A source like a table. COPY is `INSERT .. SELECT` from it** | Retries, coverage, joins, spilling and EXPLAIN come with it | A failed node restarts the whole load. It holds a heavy ticket throughout |

Only the last was built. The same load now takes 25 s of CPU, and 1.2 s on the busiest process instead of 29 s. All figures here are CPU seconds of single runs, on a machine that was too busy for wall times.

**Where the credentials live.**

| Option | Why not |
|---|---|
| In each statement | They reach the history, plans and logs, and any user could name any address |
| Flags or variables of each node | Hundreds of copies to keep equal, and no grants |
| **A record in the catalog** | They lie unencrypted on every node's disk, beside the data and the cluster's secret |

A plan has only the location's name, and each node looks it up in its own snapshot. So nothing that prints a plan can print a key. An S3 refusal can quote the request, so a node keeps only its code.
`object_store` asks the metadata service when it is given no keys, and its HTTP client follows redirects and proxies. So a node builds the client itself, and always gives keys, if only empty ones.

In a folder, resolving the path and then comparing it would leave a moment in which a link can be swapped in. Each step is opened with `O_NOFOLLOW` from the folder before it instead. That also refuses
harmless links within the location, which was accepted for having one simple rule.

**Binding cannot wait.** The binder fails at the first files that have not been listed, the session lists them, and binding starts again. That is quadratic in the different paths of one statement,
which are few. Walking the syntax first would miss views and computed constants.

**The same path may be another file.** `shardline load /data/x` must not load the nodes' `/data/x`. The client sends a digest of its listing, and for an export it puts a file where the node must see it. Otherwise it does the work itself.

**What it costs.** Nodes read side by side, so a segment's row group mixes rows from as many places as there are readers. A table that was pruned by its order of loading needs `CLUSTER BY`, or `--through-client`. That was not measured.

**What is left.** The coordinator still describes every segment of a transaction in memory, about 22,000 at 128 MiB. Lifting that needs reports and commits that stream. The number of input files is no such
limit: 60,000 of them loaded on three such nodes.
