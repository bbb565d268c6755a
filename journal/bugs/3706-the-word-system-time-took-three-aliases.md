# The word system_time took three aliases away

**Found by** an independent test of upgrades.

**How it showed.** A view of 0.5 with a column `system_time` and the alias `before` failed with 42601.

**Cause.** The word alone turned on the parser's clauses for past states, which begin with `AT`, `BEFORE` or `CHANGES`.

**Fix.** Only `FOR SYSTEM_TIME AS` does, which no earlier text can have.

**Test.** `a_column_called_system_time_takes_no_alias_away`.

**Cost.** None.
