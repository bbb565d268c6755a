# Reading Zstandard left an idle node full

**Found by.** An independent test of the guards.

**How it showed.** After twelve clients had read files of `zstd -19`, an idle node of 128 MiB stayed at 104 and admitted nothing.

**Cause.** Each decoder takes a window of 8 MiB from glibc's allocator. That raises its thresholds when such a block is freed, and then keeps the blocks in an arena for each thread. Nobody had reserved the windows either.

**Fix.** The thresholds are fixed, and the backstop trims that allocator too. A reader takes a turn for its window and reserves it ([2203](../2203-memory-for-reading-files.md)).

**Test.** `test_statements_take_turns_for_the_windows_of_zstandard` in `tests/clients/test_file_memory.py`.
