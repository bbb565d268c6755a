# Joins over Iceberg against DuckDB

**Aim.** Larkspur's 22 joins over Iceberg tables, on four nodes, take at most DuckDB's CPU over the same Parquet files. **We reach 1.11 times, and so miss it.**

pyiceberg wrote 2.76 GB of Larkspur with its defaults: Zstandard, and row groups of a million rows. `benchmarks/lake.py` alternates the two engines and compares every answer.
We had four nodes of 2 GiB and two threads, and DuckDB 2.0 had eight threads. The machine was crowded, so runs of one query differ by up to two times.

| CPU in seconds, median (range) | First build, 2 runs | With both changes, 3 runs | DuckDB beside the latter |
|---|---|---|---|
| q01 | 7.72 (7.05-8.39) | 1.09 (0.98-2.22) | 1.38 (1.25-1.48) |
| q04 | 0.63 (0.59-0.67) | 0.55 (0.50-0.68) | 0.16 (0.13-0.21) |
| q06 | 0.73 (0.71-0.75) | 0.60 (0.55-0.60) | 0.42 (0.34-0.43) |
| q09 | 4.29 (3.76-4.82) | 0.98 (0.73-1.18) | 1.10 (0.87-1.27) |
| q14 | 0.80 (0.69-0.91) | 0.90 (0.66-1.23) | 0.60 (0.44-0.73) |
| q15 | 4.06 (3.13-4.99) | 0.86 (0.36-0.91) | 0.49 (0.38-0.88) |
| q16 | 7.69 (7.41-7.97) | 1.60 (1.46-1.83) | 1.44 (1.39-1.71) |
| geometric mean of all 22, against DuckDB | 1.68 | 1.11 | |

Eight queries take less than DuckDB, and the worst is q04, at 3.5 times.

## An overflowed dictionary looked like few values

q01 ran six stages, and three were stopped: "heading for 2.4M rows, and 271K were expected". The estimate of distinct keys came from the size of a dictionary page. A writer gives its dictionary up at 1 MiB, so that size says nothing once plain pages follow.
Now such a chunk counts as having many values, and integers that fill their ranges are counted by the table's whole range. That explains the four large gains above. `read_parquet` had the same fault.

## Our own decoder of numbers

The library's lookup in dictionaries was a tenth of all samples. Flat numbers now go through the loops that segments use (`parquet/numbers.rs`), and 32-bit decimals stay narrow. Any page that it does not understand sends the row group back to the library, so there is still one judge of damage.

The two changes were built together, so **their gains were not measured apart.** On the 18 other queries the geometric mean went from 1.29 to 1.12, which is as much as the decoder can claim, and is within the noise of this machine.

## What is left

From profiles of the first build, on the lighter queries:

- The kernel had a quarter of the samples, and clearing fresh pages was a tenth. Each page of Parquet gets a new buffer.
- Zstandard had 13%. We decompress and decode every column that a scan reads, even where a join's filter keeps one row in twenty. Decoding only the rows that pass is the next step.
- In q04 DuckDB takes less than our scan of `line_items` alone. Our guess is that it skips row groups by the range of the recent orders' keys, while our plan scans `line_items` before it knows them. We did not check that.
- The planner weighs bytes on the wire above CPU, and prices a scan of files as one of segments.
