# The last check of this release

Somebody who wrote none of the code ran it, on about three cores of a machine whose load was between 90 and 260. So it says little about times. [3340](3340-chains-and-an-upgrade-under-load.md) describes the new scenes.

## Recorded under faults

| Build | Run | Result |
|---|---|---|
| cfbf0406 | `history`, `tenants`, `iceberg` and `follower` for 200 s with S3, under 12 faults of processes | No wrong row. One rewrite got 40001 |
| cfbf0406 | The same, under 12 faults of power, disks, links and clocks | Held |
| cfbf0406 | The five older scenes for 60 s | Held |
| d9d4178a | The five new scenes for 170 s | Held. With its `SERIALIZABLE` and `FOR UPDATE` taken out, `rota` reports 35 skews in 8 s |
| 2668466f to cfbf0406, and to d9d4178a | `upgrade.py` | Nothing was lost. Each run had one empty answer beside a change of policy |
| cfbf0406 | The brief's scene on 20 nodes, with kills, pauses, an empty disk and a drain | Held |
| cfbf0406 | The same on 36 nodes, twice | **Failed** both times, with no wrong row. While shards were split, a checkpoint in memory took 11 s, links timed out, and the catalog could not be reached. That looks like the known lack of cores. 400 nodes were not tried |

Somebody else repeated these on 3e83d9a1, beside a run of CI. After it, only the backup of infinite dates was mended.

| Run | Result |
|---|---|
| The five older scenes for 200 s | No wrong or lost row. **Failed:** one sorted export got 53100 beside the crowd's spills, which is a known issue |
| The five new scenes for 200 s | Held |
| `upgrade.py` from cfbf0406 | Held |
| `upgrade.py` from 2668466f | Nothing was lost. **Failed** on one empty answer beside a change of policy, which 2668466f gave before any node was upgraded |

## What it found

- **A statement that raced with the replacement of a row policy got only the rows that both policies allow.** The scene `rights` showed it during an upgrade, and the first guess was a mix of builds. But it also came before the first step and after the last. With no fault at all, 142 of 5,864 counts were wrong. It is mended.
- **`approx_count_distinct` in a correlated subquery gave NULL for no rows**, where DuckDB gives 0. It is mended.
- **Over Flight, a text that appended to Iceberg and then failed kept its rows.** The SQL port refused the same text. It is mended.
- A `GROUP BY` with `min` of long texts still got 53200 on nodes of 64 MiB, in 2 of about 200 queries. The node came near its budget, so the statement was canceled. The cause is not known.
- `SERIALIZABLE` does not validate what a transaction has learned from a view's definition, or from the views in `shardline`. It also missed a 23505 that was rolled back, which is mended.

## The cases of earlier bugs

On cfbf0406, 189 of 200 held at the first run. The others were run again to find their causes, and both results count.

| Cases | First | Again |
|---|---|---|
| The grouped minimum | 53200 | Once more in two runs |
| Five stalls, judged by time | Too slow, with eight cases at once | With two at once, three held. A star of links made a statement wait 16 s, and a starved leader 8 s |
| The compaction of a wide table | 4 deleted rows were left | It held. The release before left 2. The case is wrong in the way that [3000](bugs/3000-two-tests-that-assumed-a-layout.md) describes |
| One full disk | 1,561 MB were written, where 1,500 are allowed | 1,392. The release before wrote 1,435, and with no full disk it is 1,298 |
| Two cases | No verdict: one mounted over its own folder, and one found its port still taken | Both held |
| One case | It needs a build of b0da9c4 | Not run |

## What was tried in vain

- About 1,200 statements with the new SQL, against PostgreSQL and DuckDB, also under policies and privileges on columns, in views, through renames, a restore and `pg_dump`.
- 57 loads of hostile CSV and text gave the same rows, and named the same line in errors, with parallel parsing as without it.
- Appends, exports and incremental backups through a proxy that loses, repeats and delays requests to S3.
- 40 clients on one hot shard, beside a writer, kills and pauses.
