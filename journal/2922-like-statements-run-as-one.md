# A pipeline's like statements run as one

## The problem

A sink of changes sends one upsert for each row, and hundreds of them before it waits. We ran each by itself: a lookup, a write, and a second lookup for a doubled key. That was 6 ms of CPU and 250 rows a second on 8 nodes, where PostgreSQL reaches 22,000.
The rows are the least of that cost. One INSERT of a thousand rows needs the same three steps.

## The design

The frontend puts an Execute off if another statement has already arrived behind it. It goes on handling Parse, Bind and Describe for the same text, and keeps their replies in its output. Anything else, or a pause in the input, has the batch run.
So it never waits for more, and a batch is what arrived while the last one ran. The statements of one text are batched too, if they differ only in their values.

The binder makes one INSERT of all rows, each with its own parameters. Three things keep that equal to the statements in their order.

| difference | how it is closed |
|---|---|
| Each statement has its own count | With ON CONFLICT, the write returns the positions of the rows that it has changed |
| DO UPDATE may meet a row only once | The rows are proposed once, so they draw from sequences in order. They are then written in rounds: the first row of each key, the second, and so on |
| An error belongs to one statement | After any error the batch is undone, as to a savepoint, and half as many are tried. In the end one statement fails alone, with its own error. What the client had prepared behind it is forgotten |

Rounds change the order of statements with different keys. That shows only if an update changes a unique key: one statement may free a value that an earlier one must fail to take. Then each statement is a round of its own.

| option | verdict |
|---|---|
| Bind each statement, and join the plans | Binding an upsert alone takes longer than a row of a batch does now |
| Cut the batch at the first repeated key | With uneven keys that comes after a few rows |
| After an error, run one by one | Seconds for a batch of a thousand |
| Match batches by the prepared statement | psycopg prepares one for each width of the integers in a row, and alternates between them. So they are matched by their text |

An upsert that has looked for all of its table's keys no longer asks for a doubled one afterwards. That also serves one that runs alone.

## What it gains

psycopg's `executemany` in one transaction, on 8 nodes of one thread and a crowded machine. Half of the upserts meet a row. Each figure is the range of three runs.

| rows a second | before | after |
|---|---|---|
| 200 upserts | 253 to 266 | |
| 100 upserts | | 2,000 to 4,000 |
| 1,000 upserts | | 12,800 to 18,800 |
| 10,000 upserts | | 17,700 to 19,500 |
| 5,000 INSERTs into a table with a key | | 28,000 to 35,900 |

`batches::random_batches_get_the_replies_and_leave_the_rows_that_they_do_in_postgres` compares every reply and the tables, for batches that repeat keys and fail midway.
It found one difference, which is older: PostgreSQL refuses a value that is too long at its Bind, and we at its Execute.

## Not built

UPDATE, DELETE, RETURNING, and a parameter inside ON CONFLICT are not batched.
