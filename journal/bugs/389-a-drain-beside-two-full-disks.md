# A drain was stuck beside two full disks

**How it showed.** By reading, and then in a test. A replica was full and lacked a segment, whose third copy was on a stand-in that had since become full too. A drain of another holder never ended.

**Cause.** A full stand-in is itself a candidate for being dropped, so its copy did not count for the drain. But it did count when the rebalancer asked whether a further stand-in was needed.

**Fix.** While a replica cannot take files and a node is being drained from the shard, full stand-ins stay, and their copies count.

**Test.** `a_drain_ends_although_the_third_copy_is_on_a_stand_in_that_is_full`, in `shards`.

**Cost.** Such a stand-in frees its disk only after that drain.
