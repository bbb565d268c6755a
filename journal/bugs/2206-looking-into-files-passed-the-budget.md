# Statements that looked into their files passed the budget

**Found by.** An independent test of the guards.

**How it showed.** Twenty clients queried four JSON files with one long line each, and a node of 128 MiB held 142 to 161.

**Cause.** Before it is planned, a statement opens four of its files. Sixteen statements did so at once, on 64 threads. Each had more threads read ahead for it, and those never ask for room.

**Fix.** Such a look waits for a turn with the memory that it may need ([2203](../2203-memory-for-reading-files.md)), and asks for room before it reads ahead. The same clients now take the node to 43 MiB.

**Test.** `test_many_statements_look_into_their_files_within_the_budget` in `tests/clients/test_file_memory.py`.
