# A refused policy left its table open

**How it showed.** A dump's restrictive policy with a subquery was refused. Its permissive policy and its grants loaded, so the role read more than in PostgreSQL.

Found by: an independent test of the promises.

**Cause.** psql goes on after an error, and a statement that fails can leave no mark.

**Fix.** Such a policy is stored as it is, and fails each statement that it governs. Reading it as false would have given wrong answers in silence. An unknown function may be a typing error, so that is kept only with `check_function_bodies` off, which every dump sets.

**Test.** `a_restrictive_policy_that_cannot_be_applied_closes_its_table` in [other_names.rs](../../tests/rights/other_names.rs).
