# Floats in a moving frame, and distinct floats, were added in another order

**How it showed.** `sum(x) OVER (ORDER BY id ROWS 6 PRECEDING)` and `sum(DISTINCT x)` have one answer in PostgreSQL. Ours differed in the last digits, or wholly if large terms cancel.

**Cause.** A moving frame was put together from sums of its parts, some added backwards. Distinct values were added as they arrived.

**Fix.** A frame of floats is added from its first row on, unless it starts where the last one did. Distinct floats are sorted, and added by a window.

**Test.** The last two records of `tests/sql/ordered_rows.slt`. Both gave other rows before.

**Cost.** A moving sum or average of floats takes the rows times the frame's length, as in PostgreSQL, where it took a few steps a row. On a busy machine, 300,000 rows took 0.08 s with frames of 10 rows and 2 s with frames of 1,000. A sum of distinct floats sorts its rows twice, on one node if there is no `GROUP BY`.

**What stays.** A variance of floats. PostgreSQL's digits would take its less accurate formula, and a state that cannot be merged. No attempt was made. `known_oddities` shows it, with a few other rare queries.
