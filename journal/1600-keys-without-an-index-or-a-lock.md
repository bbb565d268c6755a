# Keys without an index or a lock

ORMs, dbt's `merge` strategy and every real dump declare keys, and all were refused. A key must hold between concurrent
transactions on different nodes, at hundreds of small commits a second, beside bulk loads, and in 128 MiB.

## Within a snapshot

| Option | Verdict |
|---|---|
| An index on disk for each shard | Not built. Splits, moves, compactions and repairs would all have to keep it up, and inlined rows reach no shard. |
| A set of keys in the sink | Not built. It needs its own spilling, and one for each path of writing. |
| Write the rows, then run a query for a key that is there twice | Built. Every path ends in `add_rows`, and a query already spills, fails over and finds inlined rows. |

The query has three shapes. Up to 2,048 keys are a point lookup. More are a semi-join with the transaction's own rows. If a third
of the table is new, it groups the whole key column instead, which reads the new rows once.

At first the lookup ran on the transaction's view. Its uncommitted rows travel with each query, so every `INSERT` of a long transaction cost more
than the one before. Now the digests prove that a key is new to the transaction, and the lookup reads only the snapshot.

## Between snapshots

A commit names the version through which it has checked.

- **Refusing it whenever the table has changed since** serialises the table's writers: of those in one round of Raft, one wins. Not built.
- **Digests.** The commit lists 32 bits of each new key's hash, and the log of commits keeps them. Only a shared digest refuses it. The writer then compares real rows, so a collision costs a query and never an error.
- **Turns.** A bulk load cannot list its keys, so any commit overtakes it, and at 500 a second it would never end. From its second refusal it
  holds a turn, during which others wait. By then only the rows of one check's duration are left to compare.
  The state machine has no clock, so a waiting writer says how long it has waited, and ends a turn that is overdue. Safety never rests on a turn.

A key records the version that made it. Otherwise one that is dropped and added again would look unchanged to a writer that spans both.

## What it costs

Four nodes of 128 MiB and two threads, on a machine that was busy with other work. CPU seconds of all nodes, the median of three.

| | No key | Primary key | Ratio |
|---|---|---|---|
| `COPY` of 6 million rows into an empty table | 10.8 | 11.6 | 1.08 |
| `COPY` of a million more | 1.94 | 2.09 | 1.08 |
| `INSERT .. SELECT` of 7 million | 4.28 | 5.68 | 1.33 |
| 500 commits of one row, into a million | 3.54 | 3.92 | 1.11 |
| 500 commits of 13 rows | 3.90 | 5.55 | 1.42 |
| 2,000 single `INSERT`s in one transaction | 0.56 | 2.43 | 4.3 |

The last line is the price of a lookup, about a millisecond, where a statement used to ask no node at all. 500 upserts took 6.8 s.

With 32 clients inserting single rows while two `COPY`s loaded the same table, three runs made 397, 551 and 583 commits a second, against 505, 779 and 857
without a key. None failed. The loads' commits took 0.2 to 0.3 s, and the slowest small commit 0.3 to 1.1 s, against 0.2 to 0.7.
The larger load took 0.95, 1.1 and 1.8 times as long by the clock, which this machine cannot tell from noise.

## Planted bugs

| Bug | Of the ten tests in `tests/unique_keys.rs` |
|---|---|
| The catalog compares no digests | Five failed, among them the race under kills, splits and moves. |
| Nobody takes a turn | One failed: a bulk load starved, and ended in 40001. |
| After a second check, the writer claims the newest version instead of the one that it read | None failed. A test that races a small commit against that check was added, and finds it. |

## A wrong guess

The design allowed only keys that contain the distribution key, so that a check stays within a shard. But a query does not care, and neither do digests.
An ordinary table has a primary key and a unique e-mail address, and no distribution suits both. So the rule binds only a distribution that somebody has declared,
where it warns of a cost. Otherwise every key is enforced.

## Foreign keys

They are refused unless they say `NOT ENFORCED`. Enforcing one needs a commit to name the keys that it *relies on*, and a deletion to name those that it removes.
The same digests could carry both.
