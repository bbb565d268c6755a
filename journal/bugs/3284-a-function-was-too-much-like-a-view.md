# A function was too much like a view

A comparison with PostgreSQL, before any release had functions, found two rules that they had inherited from views.

- A quoted body read `timestamptz '2020-01-01'` in its creator's time zone, and would have kept the `'today'` of its creation. PostgreSQL parses such a body at each call. Now only a `RETURN` body stores a clock (`tests/sql/sql_functions.slt`).
- A caller with SELECT on a table, but no USAGE on its schema, could read it through a function, since the names in a view take no USAGE. Within a function they now do (`tests/rights/functions.rs`).
