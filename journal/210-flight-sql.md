# Flight SQL: Arrow's messages, our own conversation

**Problem.** A second front door, on nodes of 128 MiB, that no client can take past the budget and that never commits half a load.

## Options
The first was judged by reading tonic 0.14, arrow-flight and arrow-ipc 59, and by [the earlier measurements](002-stack.md). Only the second was built.

1. **arrow-flight's service on tonic**, which was the plan.
   - When a client cancels a call, tonic ends the request stream as if it were complete. An ingest would commit the rows that had come so far.
   - It reserves a message's declared length before a handler sees it, for each stream. A limit of 16 MiB is then 16 MiB times the streams.
2. **arrow-flight's message types on `h2`.** Chosen. gRPC's framing is five bytes and a trailer. A large message waits for its share of
   one allowance before a byte of it is read, and only END_STREAM ends a load. Tests cut a load off between messages, by a cancel and by a disconnect.

## What follows from it
- **A statement runs in GetFlightInfo,** and its ticket names the spooled answer. A ticket that held the SQL would need no state, but a
  driver need not wait for DoGet, so an INSERT could be reported before it had run. Reasoned, not tried.
- **The limit on a message is a quarter of the pool.** At 128 MiB that is 16 MiB, which is also the most that the ADBC driver sends. Beyond it the
  driver fails by itself, so reading larger messages from disk would help nobody with default settings.
- **Compressed IPC is refused.** arrow-ipc reads lz4 to its end, whatever length was declared. ADBC does not compress.
- **Rows are measured before they are made.** Dictionaries and views make any number of rows from one value: a test loads 200 MiB from a message of 1 MiB.
  Headers are verified with a limit on their unfolded size, and values are checked against what our types assume, such as a numeric's digits.

## Measured
`tests/clients/throughput.py`: 2 million rows of six columns, three nodes of 128 MiB with two threads each, five runs in turn. The machine was
overloaded (a load of over 100 on 32 cores), so CPU time says more than the rates do. The client's rows were ready in each format before a load was timed.

| | million rows a second: median (range) | CPU seconds, all nodes | client |
|---|---|---|---|
| out: COPY text, psycopg | 0.27 (0.26 to 0.30) | 1.54 | 6.62 |
| out: COPY binary, ADBC | 1.08 (0.55 to 1.13) | 1.10 | 1.42 |
| out: Flight, ADBC | 2.43 (2.01 to 2.60) | 1.03 | 0.32 |
| in: COPY text, psycopg | 1.13 (0.75 to 1.21) | 2.38 | 0.06 |
| in: COPY binary, psycopg | 1.03 (0.84 to 1.04) | 2.55 | 0.07 |
| in: Flight, ADBC | 1.22 (0.89 to 1.31) | 2.07 | 0.46 |

Flight's gain is on the way out, and mostly the client's: COPY is one message for each row. On the way in the format hardly matters, and binary COPY is no
quicker than text. We did not profile why; a binary numeric is read by way of its text. Slow links were not measured: a connection's window is
128 KiB, which caps an ingest at that much for each round trip.

Peak anonymous memory, sampled from outside, of 128 MiB:

| | MiB |
|---|---|
| 250 MiB in, as batches of 16 MiB, and out again | 45 |
| 12 such loaders at once, beside 30 readers that have stopped reading | 102 |
| 55 readers that have stopped in rows of 1.9 MB | 103 |

## What went wrong
- At first a reader that stalled kept its message in memory, and we only waited for the backstop before making another. Stalled readers of large rows then stopped the node from admitting any statement, at
  either door. A large message is now sent from a spill file.
- We expected a driver to roll back after a failed commit. ADBC forgets the transaction instead. So the session stays failed, lest what follows commit by itself.
- ADBC's PostgreSQL driver listed no tables: the catalog's library kept the quotes and spaces in `= ANY ('{"r", "v"}')`. We now read such arrays ourselves.
