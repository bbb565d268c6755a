# A folder's name overrode a file's own column

**Found by.** An independent test of the tools.

**How it showed.** One file below `day=5/` had `day` 99 itself. `COPY` stored 99, and `read_parquet` answered 5.

**Cause.** If the sampled files took a column from their folders, all files were made to, so that a filter could rule them out unopened.

**Fix.** The file goes first. That alone leaves `WHERE day = 99` wrong, since the folder still rules the file out. So the header or footer of such a file is read as well. One that cannot be read counts as lacking the column. At first only a wrong format did, and a test of the fix showed that a file which was still being written then failed the queries of other days.

**Cost.** A file that its folder rules out now takes a request or two instead of none. The nodes share that work. It was not measured.

**Test.** `test_a_files_own_column_goes_before_its_folder` in `tests/clients/test_values.py`.
