# Scenes for what the check leaves out

The check's clients are older than keys, roles, locations and resource groups. So nothing recorded stragglers, retries for room, rights over Flight or S3 while nodes failed,
and keys and derived tables had never met a cut link or a failing disk.

## Options

| | |
|---|---|
| Add clients to `check/run.py` | One record. But its verdicts about time are set for its present load, and CI runs it |
| A script for each feature, like `hot_keys.py` | Each would repeat the clients, the record and the faults, and no two features would meet |
| **One driver with scenes** | Chosen. A scene is a set-up, some clients and a verdict. They share a cluster, which is either the launcher's or that of `run.py` |

- In the shop, each client owns some rows of shared tables, so SQLite predicts every answer. Each transaction inserts a unique mark. After an unknown outcome the client inserts that mark again, which settles it.
- The rights' policy shows only rows with the number of its own change. So an answer says which version of the rights a node used.
- Exports are read only at the end, so that a file from a node which woke up late would count.

The scenes found no breach. The longest run had 14,000 calls under 23 faults of power, disks and links, and no node passed 84 of 128 MiB.

**A wrong guess: any small spill quota makes a crowd.** It must lie between what one query needs and what several do. The report now counts the retries, so that a run which reaches none is seen.

| quota | retries for room | failed with 53100 |
|---|---|---|
| 8 MiB | 68 | 28, all of one query, which failed alone too |
| 16 MiB | 0 | 0 |
| 14 MiB, with that query asked more often | 4 | 0 |

## Large tables

Ranked join indexes, merges by ranges and parallel builds need tens of thousands of rows on a node. `check/large_fuzz.py` asks DuckDB, which answers fast enough at that size, and compares a digest of each answer.
About 3,700 queries agreed. So did 24,500 more of `reuse_fuzz.py`. With a fault every ten seconds on three nodes, no plan read a table of the adviser, probably since each new leader counts anew. Without faults, 133 did within a minute.

## What was found, by other means

| | how |
|---|---|
| On 420 nodes that shared seven busy cores, growth and one pause were followed by 10,000 new connections a second. Nearly every statement failed until the run was ended. With the mend of the link probes that set each other off, the same seed had no such storm | The brief's scene under faults |
| `DELETE FROM ONLY` and `TRUNCATE ONLY` emptied a partitioned table. It was mended before any release | By hand, beside PostgreSQL |
| With a default partition, a write to a partition and its `DROP` both committed, and the row was then in the default one. They now conflict | Pairs of 14 statements, against both serial orders |

Even without the storm, those nodes held 15 terms of elections in five minutes. Three writes got 58000, and so did `shardline cluster drain`, which ended the run. No row was wrong. It has not been repeated on a quiet machine.

A soak of 55,000 requests under 43 faults had no wrong or lost row, but five verdicts about time failed, on a machine with a load of 200 to 300.
Heavy work runs at a low priority, so other programs starve it: reads took two minutes there while no fault was in force.
With only a star of links, 24 of 128 statements failed on such crowded cores, and none of 1,495 on freer ones.
