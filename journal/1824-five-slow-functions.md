# Five slow functions, and the percentiles

Journal 1623 found eight queries that took over three times DuckDB's CPU on ten million rows. **Three of them now meet that aim. `array_length` narrowly misses it, and percentiles of distinct values miss it by far.**

One node with two threads read a stored table, as did DuckDB with two. The data is new: arrays of four integers, and 1,000 groups. The figures are CPU seconds, the median and the worst of three alternating runs, on a very busy machine. All answers agreed.

| Query | Before | After | DuckDB | Ratio before | After |
|---|---|---|---|---|---|
| `array_agg` | 2.34 (2.38) | 0.85 (0.89) | 0.41 | 5.7 | 2.1 |
| `jsonb_build_object`, as text | 6.53 (7.60) | 2.75 (3.34) | 1.26 | 5.2 | 2.2 |
| `= ANY (a)` | 0.65 (0.68) | 0.48 (0.53) | 0.20 | 3.3 | 2.4 |
| `array_length` | 0.39 (0.40) | 0.27 (0.27) | 0.08 | 4.7 | **3.2** |
| `array_position`, first attempt | 0.61 (0.65) | 0.72 (0.73) | 0.19 | 3.2 | **3.8** |

For `= ANY`, DuckDB ran its `list_contains`. Its own `= ANY` took 19 seconds.

## What was changed

- **`array_agg`** is `string_agg` of small arrays. Each entry had 12 bytes of lengths around about 6 of its own, and was parsed twice at the end. Without an order it needs no lengths, so the state is now the result.
  Arrays of one integer are also made a column at a time, and joined by copies of a fixed size. The three changes were measured only together. Before, those steps took 1.42, 0.31 and 0.36 s.
- **`jsonb_build_object`** wrote text and parsed it. With constant keys, the pairs are now sorted once, when the statement is bound, and integers and texts are written directly.
- **`= ANY`, `array_length` and `array_position`** no longer look for the elements' spellings, and fill a plain vector in place of a builder.

`array_position` got slower by that. The profile had 35% in a `Zip::next` that was no longer inlined. It is now a plain loop, like that of `= ANY`. **That last step was not measured.**

Of `array_length`'s 0.27 s, the scan takes 0.08, which is all of DuckDB's time. The rest is 4.5 ns an element, since our arrays sort as bytes and so have no length in front.

## Percentiles were not changed

| Query | Ours | DuckDB | Ratio |
|---|---|---|---|
| One median, 100,000 distinct values | 0.27 | 0.27 | 1.0 |
| One median, all values distinct | 3.94 | 0.30 | **13** |
| `percentile_cont` by group, all distinct | 5.43 | 0.53 | **10** |
| `percentile_disc` by group, all distinct | 4.90, in one `EXPLAIN ANALYZE` | 0.48 | **10** |

Of the last one's 4.9 s, counting the distinct values takes 1.5, the window that sorts and adds them 2.9, and the rest 0.5. On paper:

| Design | Estimate | Against |
|---|---|---|
| A window that selects in memory, and sorts only if it must spill | 2.3 s | Still over four times. It needs a new operator |
| That, and no counting first | Under 1 s | Every row is shuffled, where few distinct values now send next to nothing. The planner would have to choose |
| A histogram first, and then only the rows of the bucket with the rank | Under 1 s | It reads the input twice, and gains nothing for small groups |

The second is the one to build.
