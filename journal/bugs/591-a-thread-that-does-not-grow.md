# A thread that allocates without growing

**How it showed.** One hostile client took a node of 128 MiB to 124, well past the ceiling at 113.

**Cause.** A thread asked for room only when it had grown. One that frees small blocks and allocates large ones does not grow, but the freed pages stay resident.

**Fix.** It also asks after each MiB that it allocates, whatever it has freed.

**Test.** `memory::ceiling::tests::a_thread_that_frees_as_much_as_it_allocates_asks_all_the_same`.

**Cost.** One more subtraction for each allocation.
