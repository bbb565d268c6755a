# Old Arrow's statistics of a dictionary were believed

**Found by** an independent test of loads and lake tables.

**Symptom.** `WHERE c IS NULL` found none of 472 NULLs in a file that pyarrow 4 had written from a pandas category.

**Cause.** Those releases record no NULLs for a dictionary array. As far as we recall, releases up to 10 also missed the bounds of later batches; we had no such file to confirm it.

**Fix.** In files of Arrow's C++ library before release 11, the statistics of a column of strings are removed when the footer is read, if its Arrow type is a dictionary or is not recorded.

**Test.** `test_the_statistics_of_an_old_arrows_dictionary_are_not_believed` in tests/clients/test_lake_doubts.py.

**Cost.** Those columns skip no row groups.
