# Doubles were rounded at other steps than PostgreSQL's

**How it showed.** `to_timestamp` of an epoch with nanoseconds could differ from PostgreSQL's by a microsecond.

**Cause.** PostgreSQL subtracts the epoch of 2000 before it multiplies by a million. The product is then a smaller double, with one more bit for its fraction.

**The kind.** Every other conversion between doubles and times was read again. A written time rounds its fraction apart from its whole seconds. `date_part` adds whole seconds to their fraction, also for
`milliseconds` and `julian`, and adds an interval's epoch from the time to the days. All now take those steps. The first try split `milliseconds` at whole milliseconds, and gave 1.1179999999999999 for 1.118.

**Test.** `crates/expression/src/tests/cases/fractions.txt`, with PostgreSQL's recorded answers.
