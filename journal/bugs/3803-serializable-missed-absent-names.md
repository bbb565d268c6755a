# SERIALIZABLE missed names that were absent

**Found by** an independent test of the fixes to SQL.

**How it showed.** Write skew through a table earlier on the search path, a new overload, `IF EXISTS` and `IF NOT EXISTS`.

**Cause.** Only what a name resolved to was a premise.

**Fix.** Each name under which a function was sought in vain is a `Premise::SameView`. A table found beyond the first schema, and a definition with the word `EXISTS`, require `Premise::SameDefinitions`. A premise for one table's name would be more precise, but is a new format. A schema of the path that does not exist yet is still no premise.

**Test.** `a_writer_fails_if_a_definition_that_it_has_read_has_changed`.

**Cost.** Such serializable writers get 40001 from any change of a definition. The check of tables' names starts with cluster version 10.
