# Privileges on columns

## The problem

Hiding one column from a role took a view, and then every tool's query had to name that view.

## Where the grants are kept

| Option | |
|---|---|
| A property of the table beside its access control list | No stored type changes. But open transactions, new owners, `DROP ROLE`, `DROP OWNED` and dropped tables all work on the list, and each would have to learn of a second one |
| **In the list itself, through a stored twin** | All of those cover columns at once. A list without grants on columns keeps its bytes |

## Which columns a statement reads

| Option | |
|---|---|
| Walk the bound plan | It cannot miss a use. But a policy's columns are in it too, a `WITH` query is copied under new names, and it allows `SELECT a FROM (SELECT * ..) x`, which PostgreSQL refuses |
| Note each name as it is bound | It is PostgreSQL's rule, and the binder had the hook for `UPDATE .. WHERE`. But a new syntax that forgets the hook would leak |
| **The hook, and no scan of a column that the role may not read** | Such a column is NULL in the plan. A forgotten hook is then a bug, but no leak |

Every other need stays one on the whole table: clones, past states, changes since a bookmark and `LIKE`.
A table without grants on columns is bound as before, with one need.

The random test of rights got a second grammar, with 600 statements on columns. PostgreSQL agreed with every outcome and every list at its first run.
