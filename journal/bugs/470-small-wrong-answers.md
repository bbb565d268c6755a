# Small wrong answers in expressions and rewrites

**How it showed.** Each of these differed from PostgreSQL.

| what | now |
|---|---|
| `SIMILAR TO` ended a bracket at the `]` of a class | brackets nest |
| a series in a select list had no order, and no rows under `pg_typeof` | it has its order; the second is refused |
| `"position"(a, b)` took its arguments the other way round | as in PostgreSQL |
| `statement_timestamp()` was the start of the transaction | it is that of the statement, within a transaction block |
| `nullif` moved a local time that the clocks skip | only the comparison converts it |
| a constant key of a grouping set replaced equal constants | it stands for its own output only |
| `x` and `+x`, or `a % b` and `mod(a, b)`, were one key of grouping sets | refused |
| `pg_size_pretty` printed 18 places | without trailing zeros |
| `substring` of three quoted arguments, `trim(LEADING a, b)`, `U&"name"`, `ESCAPE '#'::text` were misread | refused |
| a part of a regular expression under `{0}` decided whether the longest match counts | it has no say |
| the literals `0` and `-0` were one expression | floats are compared by their bits |
| a side without keys emptied the input of an aggregation that has no groups | nothing learned goes below one |
| `real = ANY (ARRAY[numerics])` compared reals | it compares doubles |
| `width_bucket` of floats put a value outside the bounds into a bucket | the bounds are tested first |

**Cause.** They have no common one.

**Fix.** As in the table.

**Test.** `tests/sql/corners.slt` and `expression/src/tests/cases/numbers.txt`.

**Cost.** The `wire` format has one more function, and `position` has another meaning in it.
