# The list of kept frames could not spill

**Found by** a review of the design, and then an independent test.

**Symptom.** A join with a kept shuffle of 128 million rows took a node of 64 MiB to 75 and got 53200. With `keep_work = off` it succeeded.

**Cause.** Each frame took 40 bytes in a vector whose reservation could not be refused, and each scan copied its part of that vector. Short memory makes frames smaller, and so more.

**Fix.** The list is written to the layer's spill file in blocks of 1,024 entries (`executor/src/kept/index.rs`). A finished layer keeps at most 64 entries, and a scan holds one block at a time.
Giving up the kept work at a limit would have been simpler, but the largest statements are the ones that need it.

**Test.** `many_frames_are_listed_in_order_and_take_no_memory`, beside the code.

**Cost.** About 15 bytes of spill for each frame. A scan of one shard decodes the layer's whole list, where it searched it in memory before.
