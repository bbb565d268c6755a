# A write that has its majority waits long for a third copy (open)

**How it showed.** By reading, and then in a unit test. One replica and the only stand-in answer probes but finish no copy. After 22 seconds the write, which is on two disks, has not ended.

**Cause.** A node without a verdict against it gets 30 seconds for a copy. So does each stand-in, and no new one is tried after a minute. A commit that tops up a segment searches in the same way.

**Not fixed.** No fix was tried. A shorter wait would confirm writes on two disks, or fail them, where the third is only slow. The wait costs time, and no data.

**Test.** `a_write_that_has_its_majority_does_not_wait_long_for_a_third_copy`, in `shards`, which is expected to fail.
