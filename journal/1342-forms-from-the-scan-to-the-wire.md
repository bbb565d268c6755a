# Dictionaries and narrow decimals, from the scan to the wire

**Problem.** A scan expanded its dictionaries to texts and its decimals to 128 bits. Each join copied the texts again, and checked that they were UTF-8, and a grouping then
turned them back into numbers. On one node, picking and copying were about 15% of Larkspur's CPU.

## Who sees which form

Letting every consumer see any form would have made each new operator a source of panics. So **flat is the default**, and whoever can do better calls a function
whose name ends in `in_any_form`. Filters, maps, unions, hash joins, aggregations, the threshold of a top-N and exchanges do.

| | makes | from |
|---|---|---|
| a scan | a dictionary for each row group, and narrow decimals | the pages as they are |
| an expression of one column | a dictionary with the same codes | one evaluation for each entry |
| a CASE | a dictionary | its constants and its arguments' entries |
| a join's table | one dictionary of the distinct texts, if there are at most 2,048 | the entries of its batches |
| a join, for other texts | a dictionary whose codes are rows of its table, or of the probe batch | no copy at all |
| an exchange | a dictionary for each frame | the codes that the wire had all along. Frames have not changed by a byte |

Numbers are still copied when rows are picked. A selection over them would cost as much to compose as the copy does.

## The rules

- **No error comes from an unused entry.** Only an expression that cannot fail, swell or vary runs on entries, and if it hits a limit it runs on the rows instead. Trying any
  expression and falling back on an error would be simpler, but `repeat('x', n)` on an unused entry could stop the statement for its memory.
- **Overflow widens.** A narrow loop wraps, and notes the bits of its operands. If they might not have fitted, the batch is computed again in 128 bits.
- **Sizes are known without reading codes.** Each operator asks for a batch's flat size several times. So a dictionary is made only of *even* entries, whose longest is at most twice the
  mean and 16 bytes, and a row counts as the mean. That can be a fifth of the truth for a batch in flight, if a join repeats only the longest entries. A join's table counts the upper bound.
- **Shared entries stay reserved.** The buffer of a table's texts owns the table's reservation, so that ends only with the last dictionary. A join that has spilled delivers flat rows, since
  it needs the memory for its next partition. A table points into an earlier one only while the query uses under a quarter of its share.

## Gains

CPU ms on one node. The first step has the scan, the expressions, the table's dictionaries and [dense groups](1343-groups-by-codes.md), which cannot be had apart: codes gain nothing until a grouping uses them.

| Larkspur | before | first step | with codes through a second table, and 1344 |
|---|---|---|---|
| 03, two texts of a large dimension | 207 | 49 | 47 |
| 12, COALESCE over outer joins | 58 | 32 | 20 |
| 14, one dimension twice | 144 | 82 | 59 |
| 09, names through two joins | 556 | 534 | 345 |
| 13, wide rows under a top 100 | 235 | 240 | 156 |

**Wrong guesses.** We expected the first step to help query 09. Its second join flattened all that the first had not copied. And `map_columns` was made to insist on the same type, which broke
Flight's conversion of long numerics. Only the tests of clients showed that.
