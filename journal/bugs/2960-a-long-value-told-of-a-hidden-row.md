# A long value told of a hidden row

**How it showed.** `length(replace(CASE WHEN store = 'guess' THEN long END, 'a', long)) > 3` raised 54000 exactly if a view's join hid a row with that store.
[2761](2761-padding-raised-an-error-for-a-hidden-row.md) had mended two such functions by name.

**Cause.** Every call that makes a value of any length can pass the node's limit, and the planner takes nearly all of them for unable to fail.

| Option | Consequence |
|---|---|
| Declare them all able to fail | Every `lower(email) = ..` would be marked, and lose what the planner does only for safe expressions, such as derived tables. |
| **Treat 54000 as an overflow** | Chosen. The first attempt is as before. If it fails so, the second keeps every such call where it was written. |

**Fix.** `can_outgrow` goes by a call's types, not by its name. A query that has such a call, and something that drops rows, starts again after 54000.
A view with a plain `WHERE` now counts as dropping rows too, for overflows of numbers as well: its condition and its reader's end in one scan, which orders them by cost.

**Cost.** A true 54000 in such a query is found twice. A statement that starts again for dirty data also computes its texts where they were written.

**Test.** `early_filters::a_value_that_grows_too_large_tells_nothing_of_a_hidden_row`.
