# More threads than the memory allows

**How it showed.** A node of 64 MiB with `--threads 192`, the default on a machine of that many cores, stayed above 80% after ordinary joins.

**Cause.** Four groups have that many threads each, whatever the budget. Each has a stack, a cache and a batch in progress that nobody reserves.

**Fix.** A node runs at most one of `--threads` for each 8 MiB of its budget, and logs a warning if it was told to run more. [Entry 581](581-idle-threads-kept-memory.md) empties their caches.

**Test.** `hostile::keys::the_threads_of_an_idle_node_give_back_what_they_have_cached` starts such a node.

**Cost.** A small node on a large machine uses fewer cores.
