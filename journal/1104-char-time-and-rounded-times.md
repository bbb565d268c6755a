# char(n), time, and precisions of seconds

**Problem.** An ordinary PostgreSQL dump has columns of `char(2)`, `time` and `timestamp(3)`, and each was refused. They are also the first test of [the physical types](1103-three-descriptions-of-a-column.md).
None of them changed a line of `storage`, `exchange`, `operators`, `memory`, `statistics`, `shards`, `executor` or `planner`. The options below were weighed, and only the chosen ones built.

## char(n)

| Option | |
|---|---|
| Store it padded, as plain text | Equal only within one length. And `a` would sort after `a` and a tab, which PostgreSQL puts second. |
| Store it padded, with a key that leaves the spaces out | One mechanism, but every comparison, join and group first copies the keys, and the planner gives up the rewrites that need equal values to be alike. |
| **Store it trimmed, as plain text, and pad it when it is printed** | Chosen. It runs on the code of `text`, prunes like it, and is colocated with it. |

That leaves `coalesce(c, 'none')` or a union of two lengths, where each value has its own padding. For those, `bpchar` takes the second option, on the physical type of long numerics: spaces are its trailing zeros.

The price is that printing can make a row larger than any limit has counted. So `n` is at most 4,096, casts count the padding first, and Flight pads a piece of a batch at a time.

## time

It is a 64-bit integer to everything but its formats and functions. Only clients see Arrow's `Time64`. A segment does not say that the column is a time.

## timestamp(p)

The precision could have stayed beside the type, in the binder's notes on columns. That is how `CREATE TABLE AS` found out that it must refuse, and it knew only that a column *may* have one.
As a variant of `Type`, it passes through `CASE`, unions and subqueries by the rule that `varchar(n)` follows, and those notes are gone. Functions and comparisons drop it first, so a constant is never rounded to meet a column.

## What the tests found

A table's definition was written back as `bpchar(4)`, which the parser did not take, so its backup could not have been restored. Only the round trip through an export showed that.
And `c IN ('a '::text, 'b'::text)` compared texts, where PostgreSQL lets the value's type decide.
Flight's first iterator of pieces kept its batch until it was asked for one more. Readers that stalled on large rows then filled the node, which an existing test caught.
