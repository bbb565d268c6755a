# A commit waited for a hung disk, and then for the catalog

**How it showed.** Under the check's fault `most_disks_hung`, a large transaction once got its 58000 38.6 seconds after its statement was sent, and 26 after the fault began. That run's record was not kept.

**How it was found.** Five such faults in a row showed nothing. But in CI's schedule this fault comes first, about 12 seconds after a node is added. So we held five transactions open on six real nodes, added a node,
sent their commits, and froze four disks. At `b0da9c4` one error came after 36.3 seconds and four after 20.4. In a second run all five came after 28.0, which was 26.1 after the fault began.

**Cause.** A commit whose shards have moved first copies its files to the new replicas. That counted as work, even when it had only waited for a disk: 6 seconds until a verdict, or 16 without one.
Then it asked the catalog for a stand-in, with all of its 20 seconds left. [712](712-late-errors-while-most-disks-hung.md) shortens that wait only just after a peer has turned the node away, and so neither after a verdict nor when the disk is its own.

**Fix.** Once such a commit has waited two seconds or more for a node in vain, all the time since it began to copy counts as lost, as a failed attempt's does. It keeps 6 seconds at least.

**Test.** `hung_disks::when_most_disks_hang_under_a_commit_that_follows_moves_its_error_comes_with_time_to_spare` in the simulation.

**What is left.** The check counts its 30 seconds from the sending of a statement. A commit that has copied files for over 10 seconds when the disks freeze can still pass that, since a hang without a verdict takes 16 seconds
to be known, and a lost catalog 20. It takes a very slow machine: alone, such a commit took 1.4 seconds. The check was left as it is.

**A later attempt that failed.** On the check's overloaded cores, commits of 2,000 small files took 16 to 25 seconds to follow a move, against 0.4 on idle ones. We guessed at round trips, and copied 32 files at once instead of 8.
The slowest then took 27 seconds. So the cost is probably the CPU for each file, and the change was taken back.
