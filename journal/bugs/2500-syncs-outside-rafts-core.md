# Slow syncs silenced the catalog

**Found by** the attempt of [2255](2255-slow-syncs-starved-proposals.md) to cause the failed loads into 400 nodes. It gives the same error, but it is not proved that those loads had this cause.

**Showing it.** Six real nodes ran two readers, two inserters and two `COPY`s for 50 seconds, on a busy machine. A preloaded library delayed every sync. These are single runs.

| Each sync takes | Failed statements at 2c573293 | Its leaders | Failed now | Leaders now | Longest read and insert now |
|---|---|---|---|---|---|
| 2.5 s | 1 | 1 | 0 | 1 | 2.5 s, 22 s |
| 0 to 4 s, at random | 8 | 2 | 0 | 1 | 2.0 s, 18 s |
| 4 s | 14 | 3 | 0 | 1 | 0.1 s, 32 s |
| 6 s | not run | | 0 | 1 | 0.1 s, 48 s |

**Cause**, from the voters' logs.

1. `append` waited for its sync inside Raft's core, which meanwhile neither sent nor answered a heartbeat. The first slow write started an election, which took 35 seconds at 4 seconds a sync.
2. A caller gave a proposal 8 seconds, and then sent it again, to the end of the queue.
3. A statement counted every wait for the catalog as time without progress.

**Fix.**

1. A task of its own writes and purges the log (`catalog-voter/src/appender.rs`). Heartbeats go on until a write has lasted 8 seconds. From then on that voter counts as down.
   A leader whose write stalls hands over sooner, if a second survey finds the others faster. This replaces `pace.rs`, which stretched three timers by a guess at the disk's speed.
2. While a proposal waits, the leader sends its caller an empty message whenever the commit index rises or its own slow write of the next uncommitted entries ends. That renews the call's 8 seconds and the statement's 20. It needs cluster version 5.
3. The backoff of [360](360-no-election-on-slow-disks.md) also learns from writes of entries, so it covers the first slow election too.

**Options that we did not take.**

- *Sending entries while the leader still syncs them*, as the library allows, would save one sync in each round. But a restarted voter takes its vote fence from what its witnesses have on disk.
  It could have acknowledged an entry that no witness shows yet, and forget it. So every reader of the log waits for the sync, and the order of events on disks and wire is as before.
- *Counting every write of the leader as progress.* A leader with a sound disk goes on writing for ten seconds after its followers hang, and the error would come at 30 seconds.
  We first counted every slow write. An independent test of this fix made the leader slow too, and got its errors after 32 to 36 seconds.
- *Counting any new version as progress*, which needs no message. A proposal that never arrives would then wait for ever.

**Wrong guesses.** 2255 took this for too large a change, because replacing a leader whose disk hangs relied on its silence. One check of the write's age gives that silence back.
At first a follower whose disk hung kept the leader's calls from its Raft. Three such followers then gave each other pre-votes, and deposed a sound leader: `waves_that_stall_all_replicas_of_a_shard_fail_no_statement` failed.
Now such a voter only withholds its answers, and takes no part in pre-votes.

**Found on the way.** The limit of 4 MiB on small proposals in Raft never applied. It looked for a bare proposal, and every real one is wrapped with its sender's history. Its test sent bare ones too. Both now use the real form.

**Tests.** `writes_slow_down_and_succeed_while_every_sync_takes_four_seconds`, `raft_goes_on_during_a_write_but_nobody_gets_its_entries` and `small_proposals_in_raft_are_bounded_and_the_smallest_pass_them`.

**Cost.** A busy leader whose disk hangs was replaced by an election after about 3 seconds. The handover begins only after five commits have each taken 0.6 seconds, and an independent test measured about 4 seconds.
With syncs of a second, that test's 120 and 180 writers made 267 and 393 commits in 40 seconds, where 2c573293 made 591 and 661. Up to 0.4 seconds a sync, the loss was at most 10%.
These are single runs on a busy machine. We guess that applying entries waits for the next sync, since both need the one file.

**Left.** Votes are still synced inside the core, so an election on such disks takes about six syncs. A sync of over 8 seconds still counts as a hang.
