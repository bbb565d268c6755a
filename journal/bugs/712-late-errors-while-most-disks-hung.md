# Errors came late while most disks hung

**How it showed.** With the disks of most voters frozen, a write got its error after 36 to 40 seconds. [627](627-a-hung-disk-passed-for-work.md) had guessed at the cause. A recorded run showed it:
an `INSERT` failed its first attempt after 17 seconds, and its second after exactly 20 more.

**Cause.** The second attempt needed a stand-in, and the node that wrote asked the catalog for it with a whole deadline of its own. A commit after such an attempt also got a new one.
And the 16 seconds of a hang were counted in ticks, which come late on a busy machine.

**Fix.** A write that has met a failure waits for the catalog only until it is 24 seconds old, with 4 to 8 seconds at least. Its coordinator looks for the catalog during the new attempt, so that holds whichever node waits.
A node that a hung disk has just turned away gives a stand-in 4 seconds, and a stand-in that fails for lack of a catalog fails the write. Late ticks count toward the 16 seconds.
In the simulation, where the errors had come after up to 41 seconds, they now come within 24.6 in 72 seeds, also with every node stopped for nine tenths of the time.

**Test.** The simulation: `hung_disks::when_most_disks_hang_under_a_lone_write_its_error_comes_with_time_to_spare`, and the tests in `failover.rs` and `monitor.rs`.
On six real nodes, five such faults under load then gave no error later than 21 seconds.

**Cost.** A write that has lost 16 seconds or more to failures survives an outage of the catalog of 4 to 8 seconds, where it survived 20. A write that is tried again pins twice a second, for up to 20 seconds.

**What failed.** Shortening only the wait that directly follows a straggler missed the second attempt. The recorded run above was of that build.
