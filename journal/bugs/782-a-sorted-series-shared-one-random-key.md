# A sorted series shared one random key

**How it showed.** `SELECT generate_series(1, 3) g, random() r ORDER BY g, r` gave one number three times, and so did `SELECT DISTINCT` with `ORDER BY r`. PostgreSQL gives three.

**Cause.** A volatile key was always drawn before the series repeated the row. PostgreSQL does that only where the series can wait until after the sort.

**Fix.** A series that is part of a sort key, or stands under `DISTINCT`, repeats the rows before the keys are drawn.

**Test.** `tests/sql/spellings.slt`.

**Cost.** None.
