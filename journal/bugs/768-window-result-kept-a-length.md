# A window function's result kept its argument's declared length

**How it showed.** A column that `CREATE TABLE AS` made from `lag` of a `varchar(2)` cut trailing blanks off what was written to it, and refused longer texts.

**Cause.** The result had the argument's type, with its length.

**Fix.** It is a `varchar` of no length, as in PostgreSQL.

**Test.** `tests/sql/oddities.slt`.

**Cost.** None.
