# A CSV export did not load back

**Found by** an independent test of the operator's tools.

**Symptom.** A column called `"amount "`, or a lone one called `"yes|no"`, made the load of its own export fail.

**Cause.** The header's names lose their blanks, and the `|` was taken for the delimiter.

**Fix.** A name also matches a column that differs only in its outer blanks. An export quotes a name that has any of the four delimiters. The suspicion that columns `a` and `"A"` do not load back was wrong.

**Test.** `an_export_loads_back_whatever_its_columns_are_called` in tests/spellings.rs.

**Cost.** None.
