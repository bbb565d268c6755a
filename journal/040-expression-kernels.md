# Expressions run on Arrow's kernels and our own, without DataFusion's

**Problem.** Values must mean what they mean in PostgreSQL 15. Journal 002 lists where DataFusion silently differs: wrapping
integers, truncating casts and decimal division, infinity for a division by zero. Each node compiles every expression of every
stage, and decimal arithmetic is in nearly every query.

**Options.**
1. Translate to DataFusion's physical expressions, and replace what differs. This was the plan, and it was only reasoned about.
   What differs is all arithmetic, all casts and the comparison of floats; the C collation adds case and ILIKE. Left for DataFusion
   were the tree itself and text functions that are one line of Rust each.
2. A small tree of our own. Arrow does comparisons, LIKE and the moving of rows; chrono, chrono-tz and regex do calendars, zones
   and regular expressions; arithmetic and casts are our loops. Chosen, and the crate does not depend on DataFusion.

**Measured.** `quantity * price * (1 - discount)` on 8,192 rows: the best of 300 runs of a throwaway test, on a busy machine.

| | ns a row |
|---|---|
| Arrow's checked decimal kernels | 19.4 |
| ours, checking each product (`price` is `numeric(38, 2)`) | 12.4 |
| ours, where the precisions prove that nothing overflows (`numeric(12, 2)`) | 3.2 |

Compiling it takes 0.6 µs. An IN list of 5,000 integers compiles in 34 µs and costs 2.6 ns a row. A numeric division costs 10 ns,
`extract(year)` 11, and `date_trunc('month', day)::date` 25, because PostgreSQL defines it by way of `timestamptz`.

The price of skipping checks is an invariant for all crates: no numeric exceeds its declared precision.

**Errors in rows that are not taken.** A branch that can fail runs only on the rows that reach it. Running it on all rows and
repeating it after an error was considered, and dropped unbuilt: nested branches would repeat exponentially. Within AND and OR,
what cannot fail runs first, so a guard holds however the planner orders conditions.

**Checked against PostgreSQL.** 19,388 expressions, made by crossing edge values with operators, casts and functions in three time
zones. Each ran with literal operands, column operands and both mixed, before and after folding. At first 625 differed. Our bugs:
- `nullif` returned the type in which it compared, so `nullif(0.1::real, 3)` became 0.10000000149011612.
- `-1 ^ n` was 1 for an odd `n` of 38 digits, which is even as a double.
- `'1' / '1'` was an interval, since no other overload was in the list. PostgreSQL calls it ambiguous.
- `degrees(1e308)` was infinite, and `date_trunc('dow', ...)` and `nullif` of unlike types had the wrong error codes.

317 differ still: 132 overflow our numerics, 61 differ only beyond the 16th place, 34 only in trailing zeros, 45 are refused, 14
have another error code, and 31 are oddities (13 are the last digit of `cbrt`). In four of those, `age` across the end of summer
time, PostgreSQL says `1 mon -29 days -23:59:58.75` for two instants an hour apart. docs/sql.md lists the differences. About 1,500 of
the cases are kept in `crates/expression/src/tests/cases`, with the script that records PostgreSQL's answers.
