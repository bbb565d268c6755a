# What the fixes cost

**Question.** The entries from 380 on each mend a bug, and most name a cost. What do they cost together, against `adb05c9`? All the fixes stay, whatever they cost.

## Waits, bytes and memory

`adb05c9` and `149ad6f` ran in turn, three times each, on a virtual machine of 32 cores that did nothing else, though its host was busy. Every answer was checked and right.

```sh
shardline bench --nodes 16 --memory 128MiB --gb 2.76 --seed 1 --dir D --idle 5
shardline bench --nodes 16 --memory 128MiB --gb 2.76 --seed 1 --dir D --per-hour 150000 --seconds 15 --calm
shardline cluster up --nodes 4 --memory 128MiB --dir E    # then 300 INSERTs from one psql, each its own commit
```

| | `adb05c9` | `149ad6f` | ratio of medians |
|---|---|---|---|
| wait for the host's cores, over all cores and the whole run, s | 4, 283, 170 | 102, 67, 19 | |
| load of 2.93 GB, s | 4.4, 5.1, 4.4 | 4.5, 7.0, 5.5 | 1.25 |
| each query alone, geometric mean: wait, ms | 33, 39, 35 | 36, 46, 39 | 1.11 |
| CPU, s | 0.290, 0.328, 0.294 | 0.308, 0.348, 0.324 | 1.10 |
| bytes moved, MB | 0.374, 0.373, 0.369 | 0.373, 0.376, 0.374 | 1.00 |
| on loopback, MB | 0.483, 0.484, 0.478 | 0.486, 0.490, 0.486 | 1.01 |
| peak of a node, with the load, MiB | 71.1, 73.7, 65.1 | 68.1, 64.8, 67.8 | 0.95 |
| the mix of 663 queries: median of short ones, ms | 42, 5685, 945 | 115, 41, 42 | noise |
| of medium ones | 91, 5835, 1115 | 208, 88, 87 | noise |
| of heavy ones | 116, 5360, 1122 | 260, 120, 108 | noise |
| slowest 1% of short ones, ms | 214, 6674, 1462 | 486, 242, 206 | noise |
| of medium ones | 332, 6689, 1513 | 614, 320, 336 | noise |
| of heavy ones | 360, 6816, 1607 | 578, 298, 330 | noise |
| CPU for each query, s | 0.34, 0.45, 0.42 | 0.38, 0.32, 0.32 | noise |
| peak of a node, MiB | 67.6, 74.4, 73.1 | 67.9, 59.3, 62.8 | noise |
| start of the 16 loaded nodes, s | 2.0, 2.9, 1.9 | 2.7, 3.0, 2.9 | 1.45 |
| an idle node's CPU, % of a core | 0.306, 0.409, 0.400 | 0.420, 0.562, 0.512 | 1.28 |
| its bytes a second | 191, 216, 182 | 216, 245, 252 | 1.28 |
| its memory at most, MiB | 34.6, 33.3, 38.2 | 31.7, 35.5, 30.0 | 0.92 |
| 300 INSERTs of one row, s | 3.41, 3.97, 2.94 | 4.07, 3.33, 4.15 | 1.19 |

Every run with the fixes put more on loopback for a query alone, and used more CPU when idle, than any run without them. An idle node also sent more in each pair. The idle figures cover only 5 s soon after the load.
The load, the queries alone and the start were slower in each pair, but the ranges overlap and the host was busy, so three runs do not settle by how much. Bytes moved, memory and the INSERTs show no difference beyond the noise.

**The mix gives no ratio.** Its waits rose with the wait for the host's cores, which hit two runs of the old build hardest, so it does not show that the fixes made anything faster.
In the three runs that waited least, one old and two new, the medians were alike: 42 ms against 41 and 42 for short queries, 91 against 88 and 87 for medium ones, and 116 against 120 and 108 for heavy ones.

**Not measured:** the mix on a quiet host, more than 16 nodes, a cluster of one (which now syncs twice for each entry), spills, wide tables, Flight, TLS, backups, moves, anything under faults, commits after `149ad6f`, and what any one fix adds.

## Availability, and what is now refused

These come from the entries, which name further and smaller costs. The times and sizes are limits that the code sets, not measurements.

| when | what it costs now | entries |
|---|---|---|
| All voters restart, or two while a third is down | The catalog waits for every voter, without limit, or until `shardline gone` names it. With up to four voters, a restart of all also waits for a silent `--join` address. | [401](bugs/401-two-old-disks.md), [404](bugs/404-alone-on-an-old-disk.md) |
| A node has segments but no identity; a node is drained beside a dead one | The first needs an operator. The drain waits until the dead node is back or replaced. | [409](bugs/409-segments-without-an-identity.md), [411](bugs/411-a-drain-beside-a-dead-node.md) |
| A replica is down, or moves | Its new segments are sent and synced once more. A move reads the shard on three more nodes, and frees its space later. | [540](bugs/540-a-drain-and-the-last-sound-copy.md), [543](bugs/543-a-write-on-two-disks.md) |
| A disk is nearly full | A 16th of it, at most 1 GiB, is kept free. Spills leave twice that, and so are refused sooner. | [544](bugs/544-full-disks-for-good.md), [545](bugs/545-spills-on-a-shared-disk.md) |
| A file hangs for good; the catalog cannot be reached | The file takes its whole node out of service. A `FETCH` from a held cursor fails. | [617](bugs/617-reads-that-hang.md), [570](bugs/570-a-dropped-user-fetched-rows.md) |
| Changes of tables and views overlap other transactions | 40001 for a transaction that empties or drops a table beside writers (`load --truncate` too), a write across a rename, and a view made while it or one below it is replaced. | [430](bugs/430-truncate-removed-unseen-rows.md), [432](bugs/432-write-into-a-renamed-table.md), [433](bugs/433-drop-of-an-unseen-view.md), [434](bugs/434-two-commits-broke-a-view.md) |
| Flight clients | 55000 for `SET` without a token. 40003 for a commit whose session is gone, even if nothing was written. A stop may wait 5 s longer. | [437](bugs/437-flight-logins-shared-a-session.md), [448](bugs/448-restart-denied-a-flight-commit.md), [449](bugs/449-stop-between-two-commit-calls.md) |
| A voter was paused for a minute, or frozen with its clock for 5 s, or wall clocks step | It counts as restarted. If too few others can vouch for it, as with one of three dead, the catalog waits for the dead one or for `shardline gone`. | [419](bugs/419-a-voter-restored-with-its-memory.md), [426](bugs/426-what-false-alarms-cost.md) |
| Quotients, averages and plain `numeric` columns | Flight and Parquet give a plain column as text unless it is cast, and refuse a quotient that does not fit `decimal(38,24)`. Computing them for each row takes several times the CPU, as below. | [636](bugs/636-a-scale-belonged-to-the-type.md), [642](bugs/642-averages-arrived-as-text.md) |
| Only a slow or lossy node can take a third copy | The write waits for it, for up to 30 s. | [382](bugs/382-two-disks-after-a-short-search.md), [391](bugs/391-two-disks-beside-a-lossy-or-stalled-node.md) |
| One sync takes 16 s or more; a replica makes no progress on a copy for 20 s | The node refuses work, or the write fails, although the disk might have finished. | [728](bugs/728-a-sync-that-hung-alone.md), [398](bugs/398-a-late-error-for-a-write-without-a-majority.md) |
| A node joins a lone voter | It is not ready until there is a second voter. | [874](bugs/874-five-nodes-and-one-voter.md) |
| A node joins one or two voters | It waits while one of them is silent or still starting. | [877](bugs/877-a-join-during-the-start.md) |
| All voters restart beside a node that catches up for its vote | Each starts once more, which took 2 to 5 s in the simulation. | [879](bugs/879-a-learner-kept-the-old-clock.md) |
| A write has had no majority for 20 s | Its stand-ins get 7 s without progress between them, so it can fail although a slow one would have finished. | [830](bugs/830-one-limit-for-all-stand-ins.md) |
| A cursor's time zone is changed under it; `COPY` data mixes line ends | The `FETCH` gets 0A000 if its query uses the zone, and the `COPY` gets 22P04. | [772](bugs/772-a-cursor-kept-its-time-zone.md), [776](bugs/776-mixed-line-ends.md) |
| A third replica is 10 s late | One more copy is made. | [852](bugs/852-a-stand-in-beside-a-slow-replica.md) |
| A `BEGIN` is refused; hundreds of savepoints have one name | The first needs a `ROLLBACK`. The oldest of the second are forgotten, and going back to one is 3B001. | [881](bugs/881-a-failed-begin-let-its-statement-commit.md), [880](bugs/880-a-refused-savepoint-undid-the-statement-before.md) |
| A fault may have left the ADBC driver without a transaction | Its writes get 55000 until it begins one or connects again, also if it wanted autocommit. | [925](bugs/925-adbc-fell-into-autocommit.md) |
| The ADBC driver may not know of its open transaction, or calls on a connection that it has left | A call that names no transaction gets 55000. Each of its transactions costs two pings. | [960](bugs/960-adbc-wrote-in-a-transaction-it-did-not-know-of.md), [961](bugs/961-a-late-flight-write-joined-the-next-transaction.md) |
| Several members have one name; a check of a backup names a cluster that is down | `DRAIN NODE` needs the id. The check fails. | [900](900-a-drain-of-the-wrong-namesake.md), [904](bugs/904-a-check-against-nobody.md) |
| A node's directory is moved, replaced or deleted while it runs | It confirms nothing more there, and may need a restart. | [395](bugs/395-a-directory-taken-from-under-its-node.md) |
| Files that could be loaded wrongly | Refused: Parquet files that were joined, stray quotes, a file that is reached twice, and files that look like part of a table whose log is elsewhere. | [840](bugs/840-parquet-files-joined.md), [842](bugs/842-stray-quotes.md), [843](bugs/843-a-file-reached-twice.md), [519](bugs/519-a-table-far-from-its-log.md) |
| A node is unfit or hardly runs | Its own clients' statements fail after 2 to 12 s, also some that would have ended. | [714](bugs/714-a-node-that-hardly-runs.md), [723](bugs/723-a-node-waited-for-its-own-answer.md) |
| One user takes most of a node's descriptors, or of its memory for parsing | Its statement is stopped with 53000 or 53200, even an honest one. A node that stays above 80% of its budget for 5 s is not ready. | [578](bugs/578-long-statements-kept-the-memory-for-parsing.md), [683](bugs/683-one-statement-took-every-descriptor.md), [604](bugs/604-ready-without-memory.md) |
| Queries that could be answered wrongly, or overflow a stack | Some queries of `pg_catalog`, ordered sums of floats, and very deep expressions and chains of views are refused. | [469](bugs/469-catalog-queries-answered-wrongly.md), [634](bugs/634-an-ordered-sum-of-floats.md), [763](bugs/763-catalog-positions.md), [765](bugs/765-catalog-intervals-and-floats.md), [560](bugs/560-a-statement-overflowed-the-parser.md), [561](bugs/561-views-over-views.md) |
| Backups and restores | Rows too long to restore are refused. S3 must support `If-None-Match`. Commits wait while a failed restore is dropped. | [502](bugs/502-a-row-too-long-to-restore.md), [504](bugs/504-two-backups-into-one-folder.md), [500](bugs/500-a-restore-of-many-files.md) |
| Few descriptors, or little memory | At a limit of 1,024 a node takes 256 SQL sessions. A small node uses fewer cores. A relay has less memory for statements. | [567](bugs/567-strangers-took-every-descriptor.md), [582](bugs/582-more-threads-than-memory.md), [620](bugs/620-rings-and-stars.md) |

Some costs were measured singly. A quotient for each row takes about 20 times the CPU, a sum of a plain `numeric` column 6 times, and sums of declared
numerics the same as before ([636](bugs/636-a-scale-belonged-to-the-type.md)). A table of 900 text columns that compress well takes 52 MiB of disk, where it took 25 ([523](bugs/523-a-sparse-wide-table.md)).
While a failed restore of 10,000 tables was dropped, a `CREATE TABLE` waited 3 s on a busy machine ([500](bugs/500-a-restore-of-many-files.md)).

## Formats

| [format](../compatibility/README.md) | version | main changes | what was made by `adb05c9` |
|---|---|---|---|
| `wire` | 15 → 18 | a checksum in each frame, 5 bytes ([520](bugs/520-a-flipped-bit-between-nodes.md)); about 12 bytes of history in each request ([405](bugs/405-two-histories.md)); listings in pages ([528](bugs/528-all-listings-at-once.md)); voters' clocks ([419](bugs/419-a-voter-restored-with-its-memory.md)); about 35 bytes of lineage each way on a connection ([428](bugs/428-two-clusters-from-one-directory.md)) | Its nodes and new ones refuse each other. |
| `catalog` | 9 → 12 | epochs ([405](bugs/405-two-histories.md)), owners of files ([410](bugs/410-the-log-of-another-cluster.md)), conditions of a commit ([430](bugs/430-truncate-removed-unseen-rows.md)), staged restores ([500](bugs/500-a-restore-of-many-files.md)), stand-in replicas ([543](bugs/543-a-write-on-two-disks.md)), parts of lost files ([384](bugs/384-a-lost-file-stopped-a-split.md)), old records on disk ([577](bugs/577-an-open-snapshot-filled-every-node.md)), lineage and identity ([428](bugs/428-two-clusters-from-one-directory.md), [429](bugs/429-an-address-is-not-a-disk.md)) | A new node does not start on its directory. |
| `segment` | 1 → 3 | bounded row groups ([523](bugs/523-a-sparse-wide-table.md)), one more byte in each summary ([525](bugs/525-a-compaction-without-end.md)), splits ([527](bugs/527-a-split-of-added-columns.md)), numerics with their own scales ([636](bugs/636-a-scale-belonged-to-the-type.md)) | The same. |
| `backup` | 1 → 3 | a checksum in the manifest ([503](bugs/503-a-checksum-for-the-manifest.md)), plain numerics as text ([636](bugs/636-a-scale-belonged-to-the-type.md)) | It still restores, though its manifest has no checksum. |

`launcher` did not change. **So there is no upgrade in place, and no rolling one:** make a backup with the old build's own tool ([501](bugs/501-a-backup-of-many-views.md)), and restore it into a new cluster.
