# Arrays, sets and JSON against DuckDB

The aim was at most three times DuckDB's CPU. The table has ten million rows, with arrays of three or four elements and documents of about 80 bytes.
One node and DuckDB each had two threads, on a very busy machine. Three runs each; the ratio is of the medians.

| | our CPU, s | DuckDB's, s | ratio |
|---|---|---|---|
| `ints[3]` | 0.34 to 0.52 | 0.13 to 0.29 | 2.6 |
| `cardinality` | 0.42 to 0.58 | 0.16 to 0.19 | 2.8 |
| `= ANY` of texts | 0.60 to 0.65 | 0.23 to 0.25 | 2.6 |
| `&&` | 0.75 to 0.83 | 2.96 to 3.04 | 0.3 |
| concatenation | 1.86 to 1.97 | 1.71 to 1.77 | 1.1 |
| `string_to_array` | 1.08 to 1.22 | 1.62 to 1.72 | 0.7 |
| `array_to_string` | 1.40 to 1.56 | 0.87 to 0.96 | 1.6 |
| `array_agg`, 100,000 groups | 3.15 to 3.76 | 4.93 to 5.42 | 0.7 |
| the same with `ORDER BY` | 5.79 to 6.01 | 8.92 to 10.51 | 0.6 |
| `unnest` of integers | 1.30 to 1.38 | 0.56 to 0.58 | 2.4 |
| `unnest` of texts, grouped | 1.85 to 2.19 | 1.23 to 1.28 | 1.6 |
| `generate_series` over a column | 1.13 to 1.18 | 1.10 to 1.17 | 1.1 |
| `regexp_split_to_table` | 5.73 to 5.80 | 7.36 to 8.37 | 0.7 |
| `->>` of a stored `jsonb` | 2.29 to 2.45 | 2.93 to 3.40 | 0.8 |
| `->` and then `->>` | 6.32 to 6.67 | 5.23 to 5.50 | 1.2 |
| text to `jsonb`, then `->>` | 11.59 to 12.34 | 4.71 to 5.61 | 2.3 |
| text to `json`, then `->>` | 8.46 to 9.05 | 4.92 to 5.49 | 1.7 |
| `@>` | 2.12 to 2.31 | 3.67 to 4.25 | 0.5 |
| `jsonb_array_elements_text` | 8.91 to 8.98 | 5.43 to 6.03 | 1.6 |
| `json_build_object` | 1.48 to 1.65 | 1.56 to 1.58 | 1.0 |
| `jsonb_build_object` | 4.21 to 4.33 | 1.58 to 1.66 | 2.7 |
| `jsonb_agg` | 4.31 to 4.46 | 2.03 to 2.14 | 2.1 |

At first `ints[3]` took 4.8 times DuckDB's CPU, and `unnest` of integers 3.8 times, in single runs. Integers then got a decoder of their own.
Scans became faster in the same hours, so not all of the gain is that decoder's.

The cheapest operations are the furthest behind, and close to the limit. DuckDB reads an offset where [we walk items](1440-arrays-and-jsonb-as-ordered-bytes.md),
so on long arrays a subscript and `cardinality` will miss it (not measured). DuckDB's JSON is text: it does less than we do when a `jsonb` is built, and more when one is read.
