# What a holder confirmed before it restarted

**Problem.** A transaction wrote its files, and stayed open while the other nodes came back on old disks, one at a time, each fully settled. COMMIT succeeded although no
copy of some files existed, and the table then gave XX001. A starting node looks for the files that the catalog lists, and an open write's are not listed yet.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| Ask every holder again at each COMMIT | A round trip for every segment of every write, and a restart can still fall between the answer and the commit. |
| List uncommitted files in the catalog, so that repair sees them | A log entry for each statement, and repair traffic for rows that may be rolled back. |
| Each confirmation carries its holder's incarnation | About 45 bytes more for each segment, up the query's tree and into the log. |
| **The commit says at which version its confirmations were given** | Chosen. A few bytes for each commit. |

The catalog knows the version at which each member last started. A node that has reached a version hears no process that the version has replaced (entry 300), and a later process
confirms nothing before its start is a version. So if a holder has not started since, the confirmation came from its present process. The state machine checks that, in the order of the
log: a start is either before the commit, which then does not count that holder, or after it, and then the node finds the listing and looks for the file.

The writer has such holders look again, and fetch what they lack, as it does for a replica that a move has added. If a majority cannot, the COMMIT fails with 40001.

## Its siblings

| Where else a confirmation outlives its process | Now |
|---|---|
| A holder returns with an *empty* disk, as a new node, and the commit comes before its replicas have moved | A replaced member does not count. |
| Compaction and splits replace files that had three holders | They fail if any holder has restarted, and are done again. A majority would have left old rows with fewer copies. |
| Repair and moves report fetched files, and the report can arrive after a restart | It carries a version too, and is refused. A move completes only on reports that were accepted. |
| Restoring a backup | It is an ordinary transaction. |

Dropping the old replica of a move could still rely on a node between its start and its report of lost files, until [entry 318](318-where-the-pieces-meet.md).

## How we know

The outside test now gives 40001 with old or empty disks, and commits after losses of power. The simulation has the same cases, and one in which a single holder still has the files:
the commit must succeed and survive that holder's loss at once. Without the check, those with old disks fail with XX001 or an unreadable shard. Those with empty disks pass without it,
probably since the replicas have moved by then, so a test of the state machine covers the moment before.

## What failed

- Asking again before the first try skipped the cutting of files whose shard had been split meanwhile, and COMMIT gave XX000. The first 16 random seeds found it.
- A commit is applied in two passes, to check and to write. Our refusal of a compaction depended on a flag that only the second pass has from the start. No caller orders its changes so that
  it mattered, but one that did would have stopped every voter, again at each replay. Review found it.
