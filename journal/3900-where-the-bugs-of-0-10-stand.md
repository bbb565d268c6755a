# Where the bugs of 0.10 stand

Independent tests of 0.9 had left 137 cases, most of them in its newest features. The entries from 3400 on describe the fixes.
This one lists what is left, so that the next work can start from it. [The known issues](../docs/known-issues.md) name the tests.

## What the testing showed

| Independent test of | Finds | Caused by this release's fixes |
|---|---|---|
| clients and connectors, at 0.9 | 13 | |
| the operator's tools, at 0.9 | 8 | |
| the core, at 0.9, with a recorded check of 80,212 requests under 63 faults | 4 | |
| the fixes to history, clones and `UNDROP` | 10 | 5, one of which stopped the catalog for good |
| the fixes to subscriptions, loads and restores | 11 | 5 |
| the fixes to SQL and rights | 10 | 5 |
| the fixes to recovery and commits, and the second fixes to `UNDROP` | 3 | 2 |

So half of what a test of a fix finds is new. **The fixes of those finds have mostly had no independent test:** bugs 3517, 3686, 3687 and 3800 to 3805,
the last four fixes to rights, and shared flushes. Nor have bugs 3751 to 3762, and the fixes of what CI found: 3688 to 3690 and 3850 to 3852, nor bugs 4292 to 4301. The recorded check with an independent checker has not been repeated since the fixes.
Two guesses were wrong. A first run of CI failed fifty tests of memory, and not through any fix: the program lay on a file system in memory, and so counted as the node's own.
And the simulation's seeds take new paths whenever a message is added, so old faults surfaced as failures of unrelated changes.

A run of CI beside other work also broke time limits of the check, and two tests of files lost a node that was judged slow. On quiet cores only one breach came back, and it was real ([3688](bugs/3688-a-change-of-rights-waited-too-long-for-a-hung-disk.md)).

## Open, worst first

- **Wrong:** `AS OF` shows a commit that waited for the voters' disks, but only if the leader is lost before it has [recorded the wait](4290-when-a-commit-took-effect.md).
  A subscription misses a `USING` beside a new type, [which the catalog does not show](4291-what-was-tried-and-left.md), and two narrower forms of what was mended.
- **Lost in a recovery:** shards on voters alone with six nodes, no standby with five, both standbys down, and the last second's commits.
- **Leaks:** keys from before 0.5 on the voters' disks, timing, and the audit record of a drained node. [None was tried](4291-what-was-tried-and-left.md).
  Writes and clones do not yet go through the one function that opens a table for reading.
- **Needless errors:** partitions on full disks, false stops of subscriptions, a lone wide `COPY`, upserts of one key, kept work that is sent
  or not kept, an idle node's pace, and the rare statements of the known issues.
- **Left by decision:** a clone of a partitioned table is a plain table. `BEGIN; CREATE TABLE .. CLONE; COMMIT` gets 40001 on a busy table,
  which hits drivers that open transactions by themselves. A transaction that has done nothing else could take the later rows.
- **Random tests:** subscriptions ran 480 histories on the final code, of 2,000 that are wanted.

## Tests that became weaker

An independent review compared every changed test with its earlier form. None that 0.9 had is weaker. Five that are new in this release were eased after they were written:

| Test | What happened |
|---|---|
| A canceled `CREATE SUBSCRIPTION`, and the jump of a lone clock | The earlier checks are back, beside the later ones. |
| A table that is attached to a published root and then filled | It stops the subscription since a fix chose to stop in doubt. That form is now expected to fail. |
| The random histories of subscriptions | They accept such a stop after a new partition. Demand none once that is mended. |
| Two tests of hidden rows | They use an anti-join, since a join's runtime filter sometimes dropped the row before the condition. A join is no longer covered there. |

## Costs that were not measured

No benchmark has compared this release with 0.9. These should come first:

- Each statement in an open transaction calls the leader, to hear of a `REVOKE`.
- A stream of large changes to a small table took twice the CPU on a crowded machine, for its spare state. Ordinary commits took a few percent more.
- With six nodes or more, changes of rights and definitions wait for a standby.
- A guard that can fail is computed up to three times. The size of a dictionary of long texts takes a pass over its codes.
- A subscription reads its source's catalog before each commit.

## Leads that nobody followed

- **Answers:** `ATTACH` during an upgrade does not mark earlier states.
- **Rights:** narrowing a grant to the column in use fails the commit.
  A console's token is good again after `NOLOGIN` and `LOGIN`. `CLOSE ALL` leaves portals. A padded `CREATE SCHEMA AUTHORIZATION` is cut in the audit record.
- **Recovery:** changes of resource groups, subscriptions and schemas' comments do not wait for a standby. The values that a recovery skips can use up a sequence. `Appoint` has no expiry.
- **Transport:** two fixes now deal with a connection whose peer never named itself: an extra frame, and a ping at a restart. One may do.
- **Disks:** 47 MB of clones and history filled disks of 400 MB, which did not heal. A restore that fills the disks gives up history.
  A killed node beside a full disk gave 53100. A loss of power while a voter shrinks its file was not tried.
- **Stalls:** healing took too long once in the recorded check. A coordinator on a slow link blames sound nodes. Three drains at once closed a connection.
  A restore's time is quadratic in roles and schemas. Iceberg's equality deletes are read again for each file. Medians of many columns are cubic under grouping sets.
- **Refusals:** twelve `COPY`s of lines of 4 MB mostly get 53200. An append to Iceberg refuses a `timestamptz` literal that `INSERT` takes.
  `AS OF $1` with `SELECT *` fails for drivers that describe before they bind. `recover` ends bookmarks, which the manual does not say.
