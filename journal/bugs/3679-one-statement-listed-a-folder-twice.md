# One statement listed a folder twice

**Found by** an independent test of the connectors.

**Symptom.** Two views of one folder, with different column lists, saw different sets of files in one statement while files arrived.

**Cause.** A listing was used again only for an equal request, which includes the columns.

**Fix.** A request takes the files of an earlier one with the same paths and format. Different patterns over one folder are still listed separately.

**Test.** `test_a_statement_lists_a_folder_once_and_needs_an_answer_for_each_file` in tests/clients/test_lake_appends.py.

**Cost.** None.
