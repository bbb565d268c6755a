# Idle threads kept the memory

**How it showed.** After a few queries a node of 64 MiB and 16 threads rested above 80% of its budget, and admitted no statement until it was restarted.

**Cause.** The allocator keeps freed blocks in a cache for each thread, which shrinks only while that thread allocates. A thread's stack stays resident too. No other thread can give either back.

**Fix.** Before it sleeps, a thread that has allocated and freed more than its part of a 64th of the budget flushes its cache, and gives back the unused part of its stack.

**Test.** `hostile::keys::the_threads_of_an_idle_node_give_back_what_they_have_cached`. Before, even a `SET` got 53200.

**Cost.** A flush and a system call after such work, and a cold cache afterwards. The time was not measured.
