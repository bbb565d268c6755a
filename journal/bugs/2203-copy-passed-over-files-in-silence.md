# COPY passed over files in silence

**Found by.** An independent test of the tools.

**How it showed.** `COPY` from a folder left out `_late/` and `_extra.csv` without the warning that `load` gives.

**Cause.** A statement had no way to warn. Reading showed three more gaps, in `load` too: a hidden `.json` among JSON files, a hidden file of any other name under `--format`, and a hidden folder on the way of a pattern such as `**/*.csv`.

**Fix.** Sessions pass warnings on ([2202](../2202-warnings-of-a-statement.md)), and all of those are named.

**Test.** `test_no_statement_passes_over_a_file_in_silence` in `tests/clients/test_values.py`.
