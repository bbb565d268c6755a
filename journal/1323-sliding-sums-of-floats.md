# Sliding sums of floats

## The problem

A sum of floats depends on the order of its terms, so PostgreSQL adds each frame anew from its first row, and so did we. A moving average over 10,000 of a million rows took 22 s.

## Options

| Option | Against |
|---|---|
| Keep PostgreSQL's digits, and add several frames at once with SIMD | Still the rows times the frame's length |
| Subtract the row that leaves | A huge value wipes out the digits of all later frames, and a NaN never leaves |
| An exact accumulator | It differs from PostgreSQL too, and takes hundreds of bytes |
| Two stacks, as all other aggregates use | The last digits of every frame differ from PostgreSQL's |
| **In order up to 128 rows, and two stacks beyond** | The last digits of long frames differ |

Only the last was built. An addition in order took 2.2 ns, so 128 of them cost about what gathering and sorting a row does. Frames of a week, a month or a quarter keep their digits, as do all that start at the partition's first row.
That alone changed the digits of a test with 6,000 rows, where there was no time to gain. So longer frames stay in order too while all of a node's additions take under 0.15 s.
A part of a sum can overflow where the sum in order does not. Those frames are then added in order, so that no error is new.

The query now takes 0.5 core-seconds, of which the sums are a tenth. The rest is one node gathering and sorting the rows, on one thread. That is why it still waits about twice as long as DuckDB on four.
