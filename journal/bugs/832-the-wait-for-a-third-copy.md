# A write that has its majority waits long for a third copy (open)

**How it showed.** By reading, and then in a unit test. One replica and the only stand-in answer probes but finish no copy. After 22 seconds the write, which is on two disks, has not ended.

**Cause.** A node without a verdict against it gets 30 seconds for a copy. So does each stand-in, and no new one is tried after a minute. A commit that tops up a segment searches in the same way.

**Mended in part.** Since [852](852-a-stand-in-beside-a-slow-replica.md), a sound stand-in ends the wait after 10 seconds.

**Left.** The case above, in which no other node takes the copy, and the search of a commit. After 20 seconds a writer cannot tell a node that will never finish from one that needs 25. It can confirm the write on two disks although a third could take it,
fail it although two replicas have it, or wait. Each breaks a promise, and only the wait costs neither a copy nor the write. So it stays.

**Test.** `a_write_that_has_its_majority_does_not_wait_long_for_a_third_copy`, in `shards`, which is expected to fail.
