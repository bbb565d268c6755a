# A restore gave away a schema, or made it without its rights

**Found by** an independent test of the operator's tools.

**Symptom.** A whole restore replaced the owner of a schema that the cluster was using, who was then locked out. `--only` made a missing schema without its owner and grants, and left out an enum that only a policy names.

**Cause.** Neither asked the cluster which schemas it has. The search for needed types read only the tables' statements.

**Fix.** A schema that has objects keeps its owner, grants and comment. `--only` brings those of a schema that it makes, and searches the tables' policies too.

**Test.** `a_schema_that_is_in_use_keeps_its_owner_and_grants` and `one_table_comes_with_its_missing_schema_and_the_types_of_its_policies` in tests/whole_backups.rs.

**Cost.** A restore into a `public` that has other tables no longer changes that schema's grants.
