# A default's constant followed no rename

**Found by** the fix for [2702](2702-a-views-constant-followed-no-rename.md), which mended only views.

**How it showed.** A default, a check or a policy that said `'t'::regclass` meant the new `t` after the old one had been renamed or dropped, and another `t` under another search path.
A restore failed if `t` was younger than the table that named it. A table could not name itself in `CREATE TABLE`. A table that only a view's constant named was dropped without `CASCADE`.

**Cause.** The constant is a name in stored text, and nothing knew of it.

**Fix.** One module finds the constants of all stored text (`sql/src/bind/query/constants.rs`). A new definition spells them with their schemas, a rename or a `SET SCHEMA` writes the new name into them,
and a drop treats them as dependents. `ATTACH` and `DETACH` do not, since the name stays. A commit conflicts with a concurrent one that brings such a constant, or takes its name away.
While a definition is tested, another relation stands in for one that does not exist yet. So a restore needs no order, and two tables may name each other.

**Options for finding the tables.**

| | |
|---|---|
| Read all tables | Each `DROP` would do so too, which makes 20,000 of them quadratic |
| Record the named relation in `Properties::needs` | Views and keys have no id, and the definitions of earlier releases have no record |
| An index of the tables whose text has `regclass` or `pg_`, and a quote | Chosen. The catalog can keep it without a parser, and builds it for old definitions when the cluster reaches version 7 |

**Left as it is.** An earlier release's constant without a schema did not record what it meant. Renames and drops take it for one in `public`, as a dump does.
A permanent definition that names a temporary relation is now refused.

**Tests.** `a_defaults_constant_follows_a_rename`, `the_constants_of_checks_and_policies_follow_a_rename`, `what_a_constant_names_is_dropped_only_with_cascade` and
`a_rename_or_a_drop_conflicts_with_a_new_constant_that_has_the_old_name`, in [restored_behaviour.rs](../../tests/restored_behaviour.rs).
