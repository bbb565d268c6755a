# The promises, checked a third time

Clients recorded over 240,000 requests under about 390 faults, with each node its own process. Beside six runs of `check/every_fault.py` there were rings and stars of links, up to three voters paused for over a minute,
wall clocks that stepped on all nodes at once, growth beside damaged files, a drain beside a full disk, and old snapshots across changes of users and shards. The machine's 32 cores had a load of 130 to 390.

**What held.** No wrong row, no lost write, and no node above 107 of 128 MiB. No fault of the check made a voter start again for fear of a restore ([419](419-a-voter-restored-with-its-memory.md)).

**What was found and fixed.**

- A Flight commit that had to wait for copies failed with 57014, with no fault at all ([721](721-a-flight-commit-was-canceled-unasked.md)). It failed two of three runs of the check, and none of the three after the fix.
- `CANCEL QUERY` on a node whose disk hung had no answer for 41 seconds ([723](723-a-node-waited-for-its-own-answer.md)).
  After the fix, about 8,700 such statements and queries on `shardline.queries` were sent around eleven hangs. None waited more than 8 seconds while one node's disk hung, or more than 20 while most disks hung.

**Open.** In a ring of links a statement waited 6.7 seconds, where 5 are promised. A starved node gave its own client an error after 36.

**Undecided, for want of a quiet machine.**

- When the leader began to lose large packets, statements on sound nodes once waited until 14.5 seconds after that.
- Three of 44 commits of large transactions took 34 to 71 seconds, and succeeded. They probably copied their files after shards had moved. If a fault ends such a commit after its thirtieth second, the check calls that a late error.
