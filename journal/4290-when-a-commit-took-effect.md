# When a commit took effect

## The problem

A commit gets [its time](3400-the-catalogs-time.md) as it goes into the log. While the voters' disks stall, snapshots still lack it, and a later `AS OF` of that time had it ([4292](bugs/4292-as-of-showed-a-commit-that-still-waited.md)).
The fix could add no sync and no round trip to commits or reads.

## Options

They were compared by reasoning, and only the last was built.

| Option | |
|---|---|
| Keep each state pending until the next commit gives its time | Two more rows for each commit. And a restart on Tuesday would leave Monday's last state in doubt for the whole night |
| Report for every commit when it was applied | A node whose clock is a little behind would get 55000 for `INSERT; SELECT now()`, which the commit's own latency had hidden |
| **Report only the commits that a snapshot has missed** | If nobody looked in between, the first time is as true as any |

The leader notes when it last gave out a snapshot. When it has applied a commit, and that was later than the commit's time, the tables' new states begin that much later.
The old states end as before, so the time in between is 55000. The report goes with the next commit, and counts even if that fails. Until then the leader corrects its own answers from memory.

Three cases needed more:

- **The next commit is already in the log.** It would copy the uncorrected time into the past state that it keeps. So each commit also says through which version all is reported. A state from a later version had not begun, and gets only its last microsecond.
- **No commit follows.** A wait of 100 ms or more gets an entry of its own within half a second. Nobody waits for that.
- **The leader is lost.** A voter that applies another's commit 100 ms late or more remembers that, and reports it if it comes to lead first. It cannot know of snapshots, so it assumes one.

A delay is measured when the commit is applied, and again by the steady clock when it is reported. The lesser counts, so that neither a follower's wrong clock nor a jump can put a day in doubt.

## A wrong guess

The first tests stalled an `INSERT`, and passed even the case that is left open below. An `INSERT` commits its statistics before it answers, and that commit carried the report. So neither the entry of its own nor the follower was tested. They now stall a `DELETE`.

## The cost

About five bytes in each commit's entry, and for a commit that was missed some twenty bytes and one row for each table.

## What is left

A voter that finds a commit in its log when it starts cannot tell when it took effect, and believes its time. Assuming the worst would take the last state of every idle cluster from `AS OF` at each restart.
So the old answer remains if the leader is lost within half a second of the wait, and its successor has restarted too. It also remains for a wait of under 100 ms that no commit has followed before the leader is lost.
