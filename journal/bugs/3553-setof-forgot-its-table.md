# SETOF forgot its table

**Found by** an independent test of answers, and known before.

**How it showed.** The rows lacked columns that were added later, their scales and their collations. With one column they were no rows. A copy through the function silently lost a column.

**Cause.** `SETOF t` was stored as a `TABLE` of the columns of that day.

**Fix.** It is stored as `Returns::RowsOfSource`, with `t` as its first source. Each call takes the present columns. Guessing this from equal columns needed no new format, but would have been wrong for a real `TABLE`.

**Test.** `functions_and_tables.slt`, a backup and a dump.

**Cost.** A new stored variant, from cluster version 10. Older functions must be created again.
