# A column of rounded seconds

**How it showed.** A column that `CREATE TABLE AS` made from `timestamp(0)` did not round the rows that were written later.

**Cause.** No column type has a precision of seconds. `CREATE TABLE` refused one, and `CREATE TABLE AS` silently dropped it.

**Fix.** It refuses too, with 0A000, and its hint says to cast once more.

**Test.** `tests/sql/rare.slt`. Before, it was an expected failure in `tests/known_answers.rs`.

**Cost.** Such a statement needs that cast.
