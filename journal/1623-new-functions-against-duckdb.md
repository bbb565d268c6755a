# The new functions against DuckDB

The aim was that each new family takes at most three times DuckDB's CPU on ten million rows. **Eight of 25 queries miss it, and percentiles by group miss it by far.**

One node with two threads read a stored table, as did DuckDB with two. The figures are CPU seconds, the median of three alternating runs on a busy machine. All answers agreed.

| Query | Ours | DuckDB | Ratio |
|---|---|---|---|
| `a[2]` | 0.31 | 0.14 | 2.2 |
| `= ANY (a)` | 0.66 | 0.20 | **3.3** |
| `@>` of arrays | 0.71 | 3.76 | 0.2 |
| `&&` | 0.86 | 3.13 | 0.3 |
| `array_length` | 0.38 | 0.10 | **3.7** |
| `unnest` | 0.96 | 0.34 | 2.8 |
| `array_agg`, 1,000 groups | 2.83 | 0.46 | **6.1** |
| `array_to_string` | 1.73 | 2.34 | 0.7 |
| joining two arrays | 2.25 | 1.89 | 1.2 |
| `array_position` | 0.84 | 0.23 | **3.7** |
| `->>` | 2.64 | 3.33 | 0.8 |
| `->` and `->>` | 5.35 | 5.38 | 1.0 |
| `@>` of jsonb | 2.57 | 4.44 | 0.6 |
| `jsonb_array_elements_text` | 6.98 | 5.38 | 1.3 |
| `jsonb_build_object`, as text | 8.00 | 2.05 | **3.9** |
| parsing jsonb | 7.81 | 4.28 | 1.8 |
| `jsonb_agg` | 3.74 | 1.74 | 2.1 |
| one median | 1.31 | 0.42 | **3.1** |
| `percentile_cont`, 1,000 groups | 8.32 | 0.77 | **10.8** |
| `percentile_disc`, 1,000 groups | 7.18 | 0.56 | **12.8** |
| `mode`, 1,000 groups | 0.25 | 0.57 | 0.4 |
| `corr` | 0.42 | 0.18 | 2.3 |
| `regr_slope`, 1,000 groups | 0.42 | 0.22 | 1.9 |
| `format` | 2.91 | 3.94 | 0.7 |
| `string_to_array` | 1.41 | 1.96 | 0.7 |

## Where the time goes

| Miss | The profile | What would mend it |
|---|---|---|
| Percentiles | We count each distinct value of each group, sort those, and add up the counts in a window. With ten million distinct pairs that is a full sort, where DuckDB selects within each group. The parallel sort has since brought the two to 8.5 and 9.8 times | An aggregate that keeps a group's values and selects among them, with today's plan for groups that outgrow memory |
| `array_agg` | It is `string_agg` of one-element arrays, which read each entry six times and sorted them even without ORDER BY | An accumulator of its own |
| `array_length`, `= ANY`, `array_position` | An array's bytes sort as the array does, so they have no length in front, and are walked item by item | Another form in memory |
| `jsonb_build_object` | It writes text and parses that. This query then prints it again, while DuckDB's JSON is text throughout | Building the binary form directly |

## What was done

Only the second was touched. Without ORDER BY, entries are now read twice and not sorted. In a lightly optimised build that took `array_agg` from 3.77 to 3.01 s, and `jsonb_agg` from 4.80 to 4.27 s.
Those runs did not alternate, and the gain is not enough to meet the aim.

Gathering each group into an array and selecting from that would have been quick to write for percentiles. It was not tried, since a value may take only 2 MiB on a small node, and larger groups work today.
