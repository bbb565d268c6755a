# A column of NULLs chose the type

**Found by.** An independent test of loads.

**How it showed.** pandas writes an empty column as doubles. Beside a file with bigints, `load --create` made the column a double. Beside dates it failed.

**Cause.** Only the types in the footers were compared.

**Fix.** A file whose statistics show only NULLs has no say, and its column loads into any type. The statistics are not trusted further: a value that turns up there is still converted or refused.

**Test.** `test_a_column_of_nulls_has_no_say_in_the_type` in `tests/clients/test_values.py`.
