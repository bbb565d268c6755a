# History goes last

## When it gives way

History may take as much of a disk as is free ([3120](3120-clones-and-past-states.md)). One look decided that, so a sort of a few seconds erased a dropped table ([3408](bugs/3408-a-passing-shortage-erased-history.md)).

| Option | |
|---|---|
| Only add spill files back | Mends the sort. Not another node's spill on a shared disk, somebody's temporary file, or a brief quota |
| Wait 30 seconds from when history first exceeds the room | A `DROP` on a disk that has long been full would wait too, and a fast load would fail meanwhile |
| Give way only when a write is refused | The write has failed by then, and one tiny insert during a passing shortage would erase everything |
| **The most room of the last 30 seconds, with spills added back, unless the node's own writes are running into the shortage** | Built |

The exception first asked only whether the last five seconds' writes exceeded the room. The random histories failed on that at once: a load ended, somebody else filled the disk a second later, and the table was gone.
The writes must now also still go on, and explain a twelfth of the room that has gone. Nothing is given up if all of it would not make room for a megabyte.

## The newest large change

Every write to a table of ten rows changes a tenth of it, so small tables had an allowance, and the newest change was the one that lost.

| Option | |
|---|---|
| Keep them all | A counter would push all other history out of the 4,096 states |
| Let the leader thin them out | It looks every two seconds, by when a busy table has thousands |
| **One spare for each table, which the next replaces** | Built. A spare stays if the next change is under half as large, so refilling an emptied table does not erase it |

Changes of under 16 rows get 256 spares at once, and then one a second, since a state costs more than such a write. Deletions have their own allowance.
Dropping the old spare before the commit was a grave mistake ([3414](bugs/3414-replacing-a-spare-stopped-the-catalog.md)).

## The random histories

`history_at_risk.rs` changes three tables under wrong clocks, cuts during a commit and full disks, against a model. Each rule was taken out in turn, with its six seeds:

| Taken out | Seeds that failed |
|---|---|
| The voters' room: every commit is told that it is unlimited | 6 |
| The median: the leader's own clock gives the time | 6 |
| That a shortage must last | 6 |
| Spares | 3 |
