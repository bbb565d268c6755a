# The catalog's time

## The problem

A commit carried its coordinator's time, taken before it was first sent, and states expired by the leader's clock ([3120](3120-clones-and-past-states.md)).
One wrong clock erased history ([3406](bugs/3406-one-clock-erased-history.md)), and a late commit showed later rows ([3407](bugs/3407-as-of-gave-later-rows.md)).

## Whose clock

The options were compared by reasoning, and only the last was built.

| Option | |
|---|---|
| The coordinator's, renewed at each retry | Mends the held-up commit, but one node that is three seconds behind still shows later rows |
| The leader's | Still one clock. Two days ahead, it erases everything, and spoils every later time |
| Elapsed time alone | Right for expiry, but users name moments by wall clocks, and each restart would begin the count again |
| **The median of the voters', carried on by the leader's steady clock** | No one of three moves it. It costs two small calls a second for each voter, which also bring [the free space](3401-the-room-of-a-commit.md) |

A call tells another clock only to within its round trip. Taking the middle of that would put commits a little before or after the truth, and `INSERT; SELECT now(); DELETE` would sometimes miss on one machine.
So each offset is a range, and the leader's own clock counts wherever the ranges allow it.

## Doubt

A user takes the moment from `now()` on some node. If that node is 50 ms behind the catalog, the moment just after its own commit lies before the commit's time. Any single time for a commit is then wrong for somebody.
A commit therefore has an earliest and a latest time, over the catalog's clock and its coordinator's. The old state ends at the first, the new begins at the second, and `AS OF` in between is 55000.
A coordinator that is off by over five seconds is left out, or a `TRUNCATE` through it would leave its state no time at all. A state that still has none gets one microsecond, so that it can be named.

With one or two voters, or all on one host, the median itself can jump. The steady clock then counts for 30 seconds, and the jump is part of the doubt.
Times that never run backwards were the first plan. But one commit a year ahead would then make history unreadable for a year. So a step back that has lasted is followed, and takes the later times from the states that had them.

Expiry needs a majority of at least two clocks. A lone clock must have run evenly for an hour. Beside that, a leader counts its own rests, so a short `--history` works on one node.

## Wrong guesses

We left a median that is far behind out of the doubt, to spare the states their times. If all clocks really were set back, `AS OF now()` then showed deleted rows ([3416](bugs/3416-clocks-that-were-set-back-together.md)).
The first mend of that allowed five seconds, and its own test failed in the last five.

## What is left

A commit is stamped as it goes into the log, and takes effect once a majority has stored it. While the followers' disks stall, a query still sees the old rows, and a later `AS OF` of that time the new.
Making snapshots wait for the commit would let a slow disk stop reads. A second entry that records when the first took effect would double the syncs just when they are slow, and could be lost with the leader.
Sending that time with the next commit's decision [was built later](4290-when-a-commit-took-effect.md).
