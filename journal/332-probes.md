# Probes: searching for wrong answers one expression at a time

**Problem.** An outside test found eleven statements that differed silently from PostgreSQL, although the fuzzer had agreed with it for a long time. The fuzzer was
built for joins ([090](090-fuzzer.md)). It knew about twenty functions, gave them tame values, and skipped whatever PostgreSQL rejected.

| option | |
|---|---|
| More templates in the generator of queries | Used for what needs tables and plans: order, variances, grouping sets. For functions it is wasteful, since each query runs five times on loaded tables, and one error hides the whole query. |
| Arguments from the registry's types | Reasoned only. It never misses a function, but random text is never a template, a pattern or a date. |
| **A grammar in a text file** | Chosen. A new function is one line. A probe is small enough to need no shrinking. |

Accepting what PostgreSQL rejects counts as a failure. Much of it is harmless, but it is how `'1.5:00'::interval` came to mean 90 seconds.

**What the first few hundred thousand found**, after the eleven were mended:
- Intervals were read through doubles, so `'1000000.000001 weeks'` was 16 microseconds off. They also took a unit twice.
- A quoted time in an `IN` list was cut to a date, even beside a timestamp.
- Regular expressions read `\x61b`, `[[:<:]]`, `[[.a.]]` and `[+--]` as something else, and `regexp_count` missed empty matches.
- Of two alternatives that overlap, the library takes the first and PostgreSQL the longest, so `St|Street` left `reet` behind. That had been documented. Now a pattern
  with more than one choice gets a second pass from the match's start, by an automaton that sees all ends. Only the division of a match among its groups can still differ.
- `to_char` printed a comma before the point.

By hand we found that `1_000` was 1, with the alias `_000`, and that `count(DISTINCT *)` was 1. Reading the binder for other uses of
a common type showed that `VALUES (1.5), ('1.2345')` rounded the quoted number to one place, as did `UNION`, `lag`, `ARRAY` and `generate_series`.

Some differences were PostgreSQL's own: `width_bucket` rounds into the wrong bucket, and `'24:00:00 0.7 weeks'` loses the hours of the weeks. The first is
documented, and the second is refused. One join above grouping sets with a repeated key had no rows in PostgreSQL, and had our two once its tables had no indexes.
Such sets are now generated only in the outermost query.

The first judge expected 15 digits of PostgreSQL, but its standard deviations can have ten. It now compares only the places that PostgreSQL prints.
That was too many for a deviation below one: PostgreSQL roots a rounded variance, and gave 0.02512594538148030182 where the last digits are 89.
