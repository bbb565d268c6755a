# pg_dump, and the real tools

## The problem

A team does not move into a system that it cannot leave. `pg_dump` stopped at its seventh statement, and would have shown one more failure for each rebuild.

## How we found them all at once

We let the real `pg_dump` read a real PostgreSQL that logged every statement, and replayed that log against a node. About fifty statements failed, for seven causes.

| Cause | What we did |
|---|---|
| `tableoid`, in nearly every query | A column of the catalog's tables that can be named, and that `*` leaves out |
| `LOCK TABLE .. IN ACCESS SHARE MODE` | Accepted. A snapshot gives what that lock is taken for. Every other mode promises to keep writers out, and is still refused |
| `set_config` over the rows of a query | It binds, and is refused if a row reaches it. pg_dump's query has none |
| `pg_options_to_table`, `pg_seclabels`, `synchronize_seqscans`, `typname[0]` | Added |

Three more would have given no error, but a wrong script:

- pg_dump cuts the last character off `pg_get_viewdef`, which is a semicolon in PostgreSQL. Ours had none, so `total > 100` would have become `total > 10`.
- It reads with an empty search path, and we left `public` out of names regardless.
- It orders the refreshes of materialized views by a row of `pg_depend` that says only which schema each is in.

`tests/dumps_of_ours.rs` loads a dump into PostgreSQL, allows no complaint from either program, and compares the rows.

## The other tools

dbt now runs as a role that has nothing but CREATE on the database and SELECT on its source, since a superuser would pass whatever the grants were. It, dlt and node-postgres worked at the first try.

pgcli seemed to as well. But it reads its completions on a thread whose errors nobody sees, so the test calls those readers itself. One failed on a cast to `regtype[]`.

Enum types came later, and were not in the replayed log. pg_dump reads them with PREPARE and EXECUTE, which we lack, so it fails on a cluster that has one.
