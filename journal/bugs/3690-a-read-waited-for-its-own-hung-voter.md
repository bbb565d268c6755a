# A read waited for its node's own hung voter

**Found by** the simulation, in CI, once other changes had moved its timing.

**Symptom.** Most voters' disks hung under a lone write. Its error came after 28 seconds, where the test allows 27 of the promised 30.

**Cause.** A node that took part in the write asked its own voter for the newest version, and waited the whole eight seconds for it. Without a majority no verdict could name that voter. The coordinator saw only a slow attempt, and gave its commit the full 20 seconds. The first guesses, a sign of progress from the leader and a wait for stand-ins, were both wrong.

**Fix.** Such a read asks another voter as soon as the node's own probes show a stall, which takes four to six seconds. Its first call stays open.
A read that waits for another node's hung voter can still take the eight seconds. No seed has shown that.

**Test.** Seed 4 of `when_most_disks_hang_under_a_lone_write_its_error_comes_with_time_to_spare`.

**Cost.** A node with any symptom may ask two voters for one read.
