# One operator for all functions that return sets

`unnest`, `generate_series`, `regexp_split_to_table`, `jsonb_each` and a dozen others turn one row into many, in `FROM` or in the select list.

We could have given each an operator, or bound a lateral call as the correlated subquery that it is. The second makes a join with the distinct
arguments, and so moves rows that need not move. Instead each function is an ordinary expression that gives an array, and the one operator `Unnest`
repeats a row for the members of its arrays, side by side. It runs where the row is, and holds one batch.

A series of integers would not fit in a value, so it is passed as its three bounds. Other series are still arrays, and fail with 54000 if they are too long.

`array_agg`, `json_agg` and their kin needed no new aggregate either. An array's items can be concatenated ([1440](1440-arrays-and-jsonb-as-ordered-bytes.md)),
so they are `string_agg` over encoded items with a last step, and inherit its `ORDER BY`, `DISTINCT`, spilling and memory accounting.

Not solved: a join on `x = ANY (other.array)` tests every pair. Written with `unnest`, it is a hash join.
