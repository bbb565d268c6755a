# Whose hot key, and whose aggregate

## A timeout
Seed 3238964217 joined one table three times and another twice, all on one key. The first had `'a0'` in 1,324 of its 1,400 rows, and the second not at all.
The planner took a value that is common on one side to be the commonest on the other, so every order of joins seemed to end in 10^24 rows. Beside
the price of gathering those, it was worth joining the first table with itself twice, 2.3 billion real rows, to end on four nodes instead of six.

**The first fix did not cure it.** The statistics list both sides' common values, and they are now compared by their key hashes. That is right for real tables.
But the run had `size_scale = 1000`, which kept every value's share while it multiplied the rows. So a value with 12 rows on one side and 2 on the other met itself
24 million times, and the estimate still ended at 10^23. A join of scaled tables now counts as that many times larger, and not by a power of it.

**Nor was that all.** The seed then passed, but a cleaner case of the same shape, now in `tests/sql/fuzzed.slt`, still timed out on five nodes. The root was the price
of a gather, which grew with the number of senders that wait for it. For a huge answer, a quarter of that price outweighed any work below it. A gather of more than
128 MB now costs the same from any number of nodes. Smaller ones keep their price, so that the plans measured at 400 nodes stay as they are.
Of the plans for 69 TB only query 22 changed: it no longer shuffles its answer onto 256 nodes, and is expected to move 59 GB for 72.

## An aggregate over a correlated WITH query
In `SELECT (WITH q AS (SELECT r.a AS c) SELECT sum((SELECT c FROM q))) FROM t r`, the sum belongs to the subquery, because its text mentions no
column of `r`. The binder asked which columns the bound argument *reads*, by when `q` had been written out in place, and gave it to the outer query.
The first fix refused such queries. Now the binder lists the columns that the text mentions as it goes, which is PostgreSQL's own rule, and needs no special case.
One form is still refused: an outer query's aggregate over a WITH query that reads the columns of a subquery in between. PostgreSQL 15 refuses that too, and more.
