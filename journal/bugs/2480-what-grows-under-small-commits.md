# What grows under small commits (explained in part)

**Found by** ten minutes of the live workload on 16 nodes of 4 GiB ([1860](../1860-where-it-stands.md)).

**How it showed.** Each node's memory grew by 21 MB a minute. The files grew 2.6 times, the voters' files 3.5 times, and the slowest 1% of the joins from 0.14 to 0.74 s.

Three runs of 2c573293 looked for the causes. Each had two cores of a machine on which builds and tests ran too. Memory and files were read from outside. The 16 nodes were not run again, and no code was changed.

## 45 minutes on three nodes of 128 MiB

    shardline bench --workload live --nodes 3 --memory 128MiB --gb 0.1 --seed 7 --seconds 2700 \
        --joins 30 --commits 65 --checks 0.3 --per-hour 300 --connections 20 --writers 20

In a trial of 20 seconds, the two cores had taken 85 commits a second.

| minute | 1 | 4 | 13 | 17 | 25 | 35 | 40 | 44 | 45 |
|---|---|---|---|---|---|---|---|---|---|
| commits a second | 67 | 64 | 82 | 52 | 4 | 19 | 38 | 41 | 52 |
| cores that the nodes used | 1.5 | 1.5 | 1.9 | 1.5 | 0.5 | 0.9 | 1.3 | 1.3 | 1.9 |
| memory of all three, MB | 190 | 208 | 216 | 212 | 204 | 211 | 214 | 214 | 227 |
| files | 4,818 | 5,438 | 6,293 | 5,053 | 2,625 | 3,940 | 5,834 | 4,879 | 5,678 |
| the voters' files, MB | 174 | 174 | 223 | 223 | 223 | 223 | 223 | 223 | 223 |
| slowest 1% of joins, s | 0.24 | 0.23 | 1.3 | 1.0 | 1.5 | 0.34 | 1.7 | 1.8 | 4.4 |

From minute 13 on, the tables grew from 53 to 98 MB, and had between 400 and 520 segments throughout. No node passed 91 MiB. All 1,071 checked answers and 1,072 snapshots were right, and no request that was sent failed.

**It says nothing sure about waits.** From minute 5 on the cluster fell behind, and the driver never sent 88,258 of its 175,881 transactions. From about minute 17, tests with a higher priority shared its cores. They took up to 1.1 of the two, and a sync took up to 36 ms.
The machine was not measured before minute 23, so other work is only the likely cause for minutes 5 to 17. In the last minute the cores were free again, and gave 52 commits a second, where they had given 82 on half of the data.

## Memory: caches fill

Four nodes of 1 GiB, with 0.5 GB and 60 joins a second, were offered more commits than they could take. The caches may have half of the pool, and pages alone 134 MB.

| minute | 1 | 3 | 5 | 7 | 9 | 11 | 13 | 15 |
|---|---|---|---|---|---|---|---|---|
| MB on a node, as a mean | 204 | 221 | 243 | 253 | 283 | 272 | 271 | 266 |

So memory grew by 10 MB a minute, and stopped in minute 9. From then on 141 to 178 MB were reserved from the pool. On nodes of 128 MiB it stops in minute 2. Nodes of 4 GiB have four times as much to fill, so ten minutes were probably too few.
No figure shows each cache by itself. The files stayed between 3,100 and 3,600 from minute 2 on, although the nodes were overloaded.

## Files: a derived table that lags

Replaced files and flushed rows stay until the GC watermark passes them, which takes about a minute. An adviser's table that nobody has asked for may lag by three minutes, and holds the watermark back meanwhile.
Under 25 commits a second, a rollup's upkeep was paused for 170 seconds.

| on one node | before | at most | two minutes after the pause |
|---|---|---|---|
| files | 900 to 1,450 | 2,774 | 990 |
| the voter's file, MB | 35 | 71 | 71 |

That fits the steps of the 16 nodes in kind and size, and it has a bound. Whether a table lagged there was not recorded. It belongs to the open bug that an old snapshot keeps files which it cannot see.

**Wrong guesses.** That compaction falls behind in an overload: the number of segments stayed level in both overloaded runs. That a derived table which was made by hand would show the lag: those are always refreshed.

**What stays open.** The growth of the slowest 1% on a nearly full machine is neither explained nor ruled out. It has no test, since tests do not judge speed.

## The reserve, and a voter's file

Neither is mended. Each has a test that is expected to fail.

- **Inlining goes on until the next probe of the disk** (`a_commit_just_after_a_disk_has_filled_leaves_the_reserve_alone`). A look at each statement would see only the coordinator's disk. A follower cannot refuse an entry, and a refusal by the leader outside the log could deny a repeated commit that had been applied.
- **A voter that is sent the state keeps the old one until the new is whole** (`a_voter_that_is_sent_the_state_again_needs_at_most_twice_its_rows`). 16 MB of rows then took 53 MB of disk. Erasing the old one first would let a crash leave a voter with a log and no state.
  The library compacts a file only with exclusive access, which a running voter cannot give.
