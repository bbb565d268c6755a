# What a small commit costs without files

**The problem.** With inlining ([1380](1380-a-small-commit-writes-no-file.md)), a transaction of the live workload still took about a hundred times the CPU of its roofline.

All runs shared 32 cores with other work, at a load of 80 to 280. So rates and waits say little, and CPU times are too high. Each column is one run.

```sh
shardline bench --workload live --nodes 16 --memory 4GiB --threads 2 --domains 3 --gb 0.2 --seed 7 \
    --joins 0 --per-hour 0 --checks 0 --commits 1000 --writers 32 --seconds 6
```

| for each transaction | files, as [published](../docs/benchmarks.md) for the last release | inlined | with the changes below | with selective reads too, at a load of 245 | target |
|---|---|---|---|---|---|
| CPU, ms | 430 | 34.3 | 32.9 | 33.9 | |
| KB moved | 455 | | 77.3 | 78.3 | 52 |
| files | 175 | 0.6 | none in 6 s | | |
| a second | 24 | 80 | 164, on 5.4 cores | 39, on 1.3 cores | 1,000 |

**The rate and the bytes are missed.** At 33 ms, 1,000 a second would take all 32 cores. The figures include 0.17 to 0.19 retries for each transaction.

**What was changed** after the first profile. They were measured together, so none has a gain of its own.

- A node leases up to 32 intents in one round, so a transaction takes one round of Raft in place of two.
- A proposal waits for the log's running write. The library shares a sync only among proposals with no read between them in its queue.
- The feed rests 50 ms between pulls that no statement waits for, and leaves out the list of manifests when that is no news.
- A node writes its copy of the catalog every 256 entries, and does not wait for the feed after a small commit.

| CPU by threads in the profiles, ms | scans | sessions | voters' B-tree | network | control |
|---|---|---|---|---|---|
| before | 9 | 8 | 6 | 9 | 4.7 |
| after | 7 | 5.8 | 4 | 3.8 | 2.5 |

The totals of the first table do not confirm that gain, and the profile is now flat. **A wrong guess:** selective reads were expected to remove most of the scans' share and many bytes.
The last run shows neither, and the reason has not been found. Its tables are small.

**Single INSERTs**, 5,000 in one transaction through psql, on four nodes. Each figure is the median of five runs.

| µs for each | wait | CPU of the servers |
|---|---|---|
| PostgreSQL 15 | 61 | 28 |
| files, with 200 in the transaction | 16,255 | 6,850 |
| inlined at first, under the profiler | | about 400 |
| now | 191 | 144 |

That is 3.1 times PostgreSQL's time, against a target of 3. The last row ran under about twice the load of the first.
A fifth of the first version's time went into mapping a larger stack for each statement. Session threads now have that stack, and cold futures are boxed.

**Not measured:** what inlined rows add to the CPU of analysts' queries, and a long idle transaction beside many commits. Each voter's file grows by 8 to 14 KB for each transaction until its versions are collected.
