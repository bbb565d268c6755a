# A name lost to other strings, and `array_agg` lost its collation

**Found by** comparisons with PostgreSQL.

**How it showed.** The `UNION` of `'a'::char(4)` and `'a '::name` had one row instead of two. `'a'::char(2) IN ('a '::name, 'b'::name)` was true. `upper((array_agg(c))[1])` changed an `é` although `c` had `COLLATE "C"`.

**Cause.** The common type of strings was taken to be the first one's, or `text`. PostgreSQL moves on to a later type if the first converts to it unasked, but not back, and is not `text`.
That is so only for `name` after `char` or `varchar`. And `name` stays in front of a `text`, which is then cut to 63 bytes. The `IN` list was not the cause: it asks for the same common type.

A collation was passed on only through strings, and `array_agg` gathers its elements in a bytea.

**Fix.** `common_string` has PostgreSQL's rule, for set operations, `CASE`, `VALUES`, `IN` lists and arrays alike. The array takes the collation of its bytea's column. A constant or a table's column of the type `name` has the collation C.

**Wrong guess.** That every expression of the type `name` has the collation C. PostgreSQL showed that a cast keeps the collation of its text.

**Test.** `names_and_collations.slt`, whose answers are PostgreSQL's.

**Cost.** None.
