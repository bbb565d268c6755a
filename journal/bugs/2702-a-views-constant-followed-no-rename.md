# A view's constant followed no rename

**Found by** the fix for [2352](2352-a-views-constant-meant-the-readers-table.md), which left it open.

**How it showed.** A view that said `'t'::regclass` described the new `t` after the old one had been renamed.

**Cause.** The constant is a name in the view's text.

**Fix.** A rename writes the new name into the text of each view that has such a constant, in the same transaction. That covers tables, views, partitions, sequences and keys, and `SET SCHEMA`.
A new view spells each constant in one way, so the catalog can find it without reading SQL: a rename of a table or a view and a concurrent view that names it conflict, whichever commits second.

**Options.**

| | |
|---|---|
| Make the relation a source of the view | Tried in 2352. `DETACH` took the view for a reader, and a dump kept the old name |
| Store the table's id beside the text | Views and keys have no id, `ATTACH` and `DETACH` change a table's, and dumps and backups would each have to print the present name |
| Rewrite the text | Chosen. Dumps, backups and views of earlier releases need nothing |

**Left open,** until [2940](2940-a-defaults-constant-followed-no-rename.md): constants in defaults, checks and policies went by name.
A rename of a key or of a column's sequence did not conflict with a concurrent view.

**Tests.** `a_views_constant_follows_a_rename` and `a_rename_or_a_drop_conflicts_with_a_new_constant_that_has_the_old_name` in [restored_behaviour.rs](../../tests/restored_behaviour.rs).

**Cost.** Renaming a table reads all views, as dropping one does, and parses those that have a quote.
