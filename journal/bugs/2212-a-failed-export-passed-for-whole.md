# A failed export left a part that passed for the whole

**Found by.** An independent test of S3.

**Cause.** If the request that names a file failed, and so did the look at whether it had taken effect, the file counted as absent. The export removed its other files and then the folder's marker. Reading showed the reverse too: after a deletion of the marker that failed and yet took effect, the files were removed one by one with no marker among them.

**Fix.** The marker stays unless the store has answered that the file is absent. Files are removed only while their marker is seen.

**Test.** `test_an_export_that_fails_leaves_no_part_that_passes_for_the_whole` in `tests/clients/test_lake.py`.
