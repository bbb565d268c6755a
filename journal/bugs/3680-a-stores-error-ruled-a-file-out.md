# A store's error ruled a file out

**Found by** an independent test of the connectors.

**Symptom.** A file in `day=3/` has its own column `day`, with the value 2. While the store answered 403 for it, `WHERE day = 2` lacked its row without an error.

**Cause.** A file that its folder rules out is still opened, to see whether it has that column. Any failure counted as no, for the sake of archived files.

**Fix.** Only a file that is archived, damaged, gone or still being written is left to its folder. Any other failure fails the statement.

**Test.** `test_a_statement_lists_a_folder_once_and_needs_an_answer_for_each_file` in tests/clients/test_lake_appends.py.

**Cost.** A key that may read only some of a dataset's folders must name those. An archived file that overrides its folder is still passed over.
