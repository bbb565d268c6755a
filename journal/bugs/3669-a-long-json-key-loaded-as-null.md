# A long JSON key loaded as NULL

**Found by** an independent test of the connectors.

**Symptom.** With a list of columns, the values of a key of over 63 bytes became NULL. Separately, `--create` on a JSON array said only that the files have no columns.

**Cause.** SQL cuts the column's name, and the key was compared whole. The survey passed over lines that are no object.

**Fix.** Keys are cut as names are, and two that then collide are an error. A file without any object names its first line.

**Test.** `a_long_key_of_json_goes_to_the_column_of_its_first_63_bytes` and `a_json_array_is_named_as_the_cause` in tests/spellings.rs.

**Cost.** None.
