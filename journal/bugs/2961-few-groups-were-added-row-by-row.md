# Few groups were added row by row

**How it showed.** On a machine with nine times as many runnable threads as cores, the fuzzer's run with `query_memory = 1kB` failed: one query met its timeout of 60 seconds.
It puts 1.2 million pairs into 26 groups. Alone it took 9 s, against 0.06 s with enough memory.

**Cause.** In 1 kB there is room for one new group at a time. So the aggregation added each row alone, at five microseconds, and spilled every few rows.

| Tried | CPU, s |
|---|---|
| Before | 11.2 to 11.5 |
| Stop spilling a small table after 4,096 spills. We had taken the spills for the cost | 10.9, with 2 MB spilled for 30 |
| Add 16 rows at a time | 14.9, since each such step was then spilled |
| **Both, and only after those spills** | 6.0 |

These are single runs. The rest is the cost of batches of 16 rows, which that setting asks for. Small inputs still spill as before, so the run covers what it did, and its timeout is unchanged.
