# Memory for reading files

**The problem.** Three things were taken without being reserved: the buffers of a statement's first look at its files, what is read ahead, and the windows of Zstandard.

**Turns.** Looks and windows each have a line of their own. In the readers' line, a look would wait behind a scan whose consumer is slow, and a window, which lasts for a whole file, would hold up every other reader.

**The allocator of C.** Sending all of C's allocations to jemalloc changes the names of its symbols and options. Giving Zstandard an allocator takes its experimental interface, and misses the contexts that Parquet's library makes. Neither was built. Three calls of `mallopt` cover every library: blocks of 2 MiB or more go straight back to the kernel, and there are two arenas.

**Cost.** A node of 128 MiB decodes two `.zst` files at a time.
