# A COPY that ran out of memory blamed a node

**Symptom.** Six wide COPYs into one node of 128 MiB sometimes ended with 58000, "a node has failed, and there was no room to keep the COPY's rows". No node had failed. The test that expects 53200 failed in 3 of 8 runs on a crowded machine.

**Cause.** A COPY that was refused memory starts again from the rows that it has kept. Its earlier attempt may take one more batch just then, and find no memory to keep it. The new attempt met the gap, and had one error for every cause.

**Fix.** `Replay` remembers that it lost its rows for want of memory, and gives that error. Test: `rows_that_were_lost_for_want_of_memory_blame_no_node`.
