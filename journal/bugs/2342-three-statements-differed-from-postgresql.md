# Three statements differed from PostgreSQL

**Found by** an independent test of definitions.

**How it showed.** `ATTACH PARTITION` took a column of another collation, whose `upper` then changed, and `collation_name` was always NULL. A referenced `integer` could become `text`. Renaming a partition answered `ALTER VIEW`.

**Cause.** A collation is among a table's properties, and only the columns were compared. Nothing compared the types of a foreign key. The tag went by how the relation is stored.

**Fix.** The first two get PostgreSQL's 42P21 and 42804. Types are compared after all actions of the statement, on both sides of each key, and only if they matched before: a new key's types have never been checked, so others exist.
The tag has the statement's own words.

**Tests.** `a_partition_has_the_collations_of_its_parent`, `the_columns_of_a_foreign_key_keep_types_that_match` and `a_rename_answers_with_the_words_of_its_statement`.
