# Padded arrays took a COPY past the budget

**Found by.** An independent test of memory.

**How it showed.** 100 KB of `{a,b,c,d}` for a `char(4096)[]` took a node of 128 MiB to over 150.

**Cause.** A batch was ended early only if a plain numeric had swollen, and not an array or a document.

**Fix.** It ends for all three. Readers of files take fewer lines at a time for padded arrays, and ask for room as values swell.

**Test.** `test_padded_members_of_arrays_are_loaded_within_the_budget` in `tests/clients/test_file_memory.py`.
