# Slow syncs starved proposals (mended in part)

**Found by** an attempt to cause the failed loads into 400 nodes ([1860](../1860-where-it-stands.md)). It is not proved that those had this cause.

**Showing it.** Six real nodes ran for 70 seconds under two readers and four writers, with every sync delayed by a preloaded library.

| Syncs | Failed statements at 7cc14ac4 | With the first two changes | With all three |
|---|---|---|---|
| stand still for 5 s at a time | 0, and 10 changes of leader | 0, and 12 | 0, and 13 |
| take 2 s each | 11 | 7 | 0 and 1 in two runs, with no change of leader |
| take 2.5 s each | not run | not run | 11 |
| take 3.5 s each | 21 | 22 | 22 |

Nearly all got "No majority of the catalog's voters answered", although every voter made progress.

**Cause.** Raft's core waits for each sync of its log, and meanwhile neither sends nor answers a heartbeat.

1. A snapshot needed a heartbeat that a majority had answered within a second.
2. Raft refuses proposals once that answer is 1.6 seconds old. So it took the first after each pause, and refused all that had waited for that one's sync.
3. Two syncs in a row silenced the leader for long enough to start an election, which then took 15 seconds.

**Fix** (`catalog-voter/src/pace.rs`). A voter whose last two writes each took half a second allows three such writes of silence, and at most 8 seconds.
As the leader it gives snapshots that much longer, and hands Raft all waiting proposals together once it takes any. As a follower it waits that much longer before it stands, if the leader still answers from memory.
A sound disk, a single stall and a disk that hangs change nothing.

**Wrong guesses.** 1860 blamed handovers. Waves of stalls changed the leader ten times and failed nothing. We then thought that gathering the proposals would do, until the voters' logs showed the election.

**Left.** From about 2.5 seconds a sync, two proposals use up a statement's 20 seconds, and the first slow writes can still start an election.
A cure needs syncs outside Raft's core, and a deadline that counts the catalog's progress as the statement's. The replacement of a leader whose disk hangs relies on today's behaviour.

**Tests.** `only_two_slow_writes_in_a_row_excuse_silence` holds the bounds, and `proposals_that_are_gathered_for_a_slow_disk_each_get_their_own_outcome` runs the gathering. No test in CI fails without the fix, since the gain has too little margin for a busy machine.
`writes_wait_for_voters_whose_disks_are_slow` was written to show it, and fails alike with and without the fix. The simulation delays all work on a disk, and from 0.6 seconds a piece the nodes say that their disks hang. It is now expected to fail.

[2500](2500-syncs-outside-rafts-core.md) has since replaced this fix.
