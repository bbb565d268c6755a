# An upgrade converts nothing

**Problem.** At b0da9c4 a build refused any directory of another format ([335](335-format-versions.md)). The catalog's format had changed eleven times, and the next
changes were about to be written. Each would have cost users a backup, a new cluster and a restore, and their user accounts, which no backup has.

## Options
Only the last was built. The others were reasoned about.

| option | why not |
|---|---|
| Convert the directory at the start, with old and new copies of each type | Every change needs a converter, for ever. Summaries of segments are bytes inside listings, inside log entries. A crash can fall in the middle. And all voters must convert to the same bytes, from different points of their logs. |
| Change to an encoding with tags, such as protobuf | That change is itself such a conversion. And a voter that skips an unknown field of a command comes to another state than its peers, without an error. |
| **Freeze stored structs, and add variants only at the end** | Chosen. Today's types then decode all earlier bytes. The price is that new state needs a new key or variant, and that old commands stay in the code. |

What is left of the upgrade is to keep the older build out. That is one rename of `catalog/identity`, with new versions in its first two lines.
The launcher's version was raised too, although `cluster.json` had not changed. Otherwise the old launcher would have started nodes that refuse, and rewritten that file and the logs.

The directory is marked at the first start, and not when the first new thing is stored. The later moment would allow a way back, but each writer would have to mark it first.

## What holds a build to it
Each test was shown to fail, by a change that was made for the purpose and then undone.

| change | caught by | it said |
|---|---|---|
| a field added to `TableColumn` | the comparison with b0da9c4's descriptions, in under a second | "has gained `comment:Option<String>`, but a stored struct is frozen" |
| a type put before `Uuid` | the same | "has `Json` in the place of `Uuid`" |
| `ReserveTableId` counts by two | a replay of b0da9c4's log on an empty state, in 0.1 s | the ledger's row differs |
| the new identity is not synced before its rename | the test of crashes | "identity is damaged", on an image of a loss of power |

The first plan was to rely on a killed cluster for the replay. That shows little: each synced append to the log also makes the state before it durable, so a restart replays only the last entries.
The whole log is replayed only by a new voter, and nothing compares its state with the others'. So the replay is a test of its own, byte for byte. It covers only the commands and refusals that are in that one log.

For crashes, killing a node at its n-th call would need one run for each call, and would show nothing about a loss of power. Instead one run saves two images of the directory
at each sync and rename: as it is, and with only the contents that were synced. A node is then started on each distinct image. One run had 26 of them.
It does not tear a single write, or lose a rename that it has seen; the latter gives the image before.

Two guesses were wrong.

- The images were first told apart by the CRC-32 of their files, and the identity seemed never to change. That file ends with its own CRC-32, so all such files have the same one.
- A view is stored as text, so it seemed to have no format. But it finds the columns of its sources by position, and those of `shardline.nodes` and the other system views belong to the build.
  A column inserted there would make an old view give one column under the name of another. Each release now saves their order.

## Killed under load
Clusters of b0da9c4 took inserts from three clients, and updates, new views and new users from one each. All but the smallest had just been given two more nodes.
Then all nodes were killed at once, and started with the new build. The machine was busy, and the nodes shared four cores.

| nodes | moves under way | acknowledged: rows | updates | views | users | missing or wrong | until all served |
|---|---|---|---|---|---|---|---|
| 8 | 20 | 26,800 | 31 | 44 | 43 | 0 | 3.5 s |
| 7 | 19 | 36,400 | 43 | 44 | 46 | 0 | 3.3 s |
| 5 | 12 | 27,400 | 31 | 44 | 44 | 0 | 3.1 s |
| 1 | 0 | 156,400 | 173 | 80 | 80 | 0 | 1.7 s |

Afterwards b0da9c4's launcher refused each cluster, and its node each of the 21 directories. No byte in them changed.
The same four runs at db5d23a, which has new commands for drains, lost none of 249,800 rows, 232 views and 233 users either.

Also at db5d23a, 498 queries of the SQL tests were stored as views by b0da9c4, and read before and after the upgrade. One answer differed, as intended:
`\w` and ILIKE now know letters beyond ASCII. A view follows such a fix, since its text is bound anew.

The saved archives of one release take 0.5 MB. The backups of formats 1 and 2 were written by builds of adb05c9 and 3799ac3. Until then, tests had only edited a new manifest to look old.
