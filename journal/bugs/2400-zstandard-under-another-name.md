# Zstandard under another name took no turn

**Found by.** It was a known issue, from an independent test of memory.

**How it showed.** Twelve readers at once got 53200.

**Cause.** A decoder's window was expected only by the file's name.

**Fix.** Opening such a file without a window fails with `NeedsWindow`. The reader gives up its other turn, waits for one, and opens the file again.

**Test.** `test_statements_take_turns_for_the_windows_of_zstandard` in [test_file_memory.py](../../tests/clients/test_file_memory.py).

**Not chosen.** Waiting inside the decoder would take the two turns in opposite orders. Looking at every file's first bytes would cost a request each.
