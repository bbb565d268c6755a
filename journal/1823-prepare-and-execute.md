# PREPARE and EXECUTE

`pg_dump` reads an enum's labels through `PREPARE` and `EXECUTE`, so it failed on any cluster that had an enum type. The protocol's prepared statements were there already. The question was how `EXECUTE` gets its values.

| Option | Against |
|---|---|
| Put the arguments' text in place of `$1` | `random()` would be drawn once for each mention, and an argument could name the statement's columns |
| Evaluate them in the binder | The statement's text would be `EXECUTE q(1)`, which means something else in each session. The history and the adviser go by the text |
| **Compute them by a `SELECT`, and run the prepared text with those values** | One more statement for each `EXECUTE` with arguments |

Drivers use the protocol, so the cost falls only on scripts.

We expected that to mend `pg_dump`. It then wrote a script that PostgreSQL refused: our catalog gave an enum's column the storage of a text, and `pg_dump` carried that over.

## The analysts' thirty queries

Of a list of thirty that analysts write, 26 give PostgreSQL 15's rows. The other four are `approx_count_distinct`, `QUALIFY`, `ASOF JOIN` and `PIVOT`. PostgreSQL 15 and 18 refuse those, and so do we, with the same SQLSTATE.
We added none of them, since PostgreSQL could not check our answers, and `qualify` is a legal alias there.
