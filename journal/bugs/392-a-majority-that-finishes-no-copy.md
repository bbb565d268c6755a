# A write waited for ever for a majority that finished no copy

**How it showed.** By reading, and then in a test, with two replicas that answer probes and nothing else.

**Cause.** The limit on the wait for a replica began only once a majority had the file.

**Fix.** A copy fails after 30 seconds in which its receiver has taken no byte and given no answer. The write then uses stand-ins, or fails with 58000. A copy that moves may take any time.

**Test.** `a_write_whose_majority_finishes_no_copy_goes_to_stand_ins_or_fails`, in `shards`.

**Cost.** A node that needs over 30 seconds to sync one file fails that copy. While two replicas stay so and are not found unwell, each segment of their shard waits those 30 seconds,
and so does each attempt of a statement that fails.
