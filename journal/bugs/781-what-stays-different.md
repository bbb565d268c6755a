# What stays different

## The last digits of a variance of floats

PostgreSQL's digits come only from its own formula, by Youngs and Cramer, with the rows in its order. We tried that formula outside the engine, beside PostgreSQL 15:

| Rows, in this order | True | The formula | PostgreSQL |
|---|---|---|---|
| `variance` of 1, 1/2, 1/3 | 0.12037037037037036 | 0.12037037037037035 | 0.12037037037037035 |
| `var_pop` of `1700000000000 + g % 5`, for `g` from 1 to 100,000 | 2 | 3.4072734193731646 | 3.4072734193731646 |
| The same values, sorted | 2 | not run | 6.000084762457041 |
| `var_pop` of `1e15 + g % 2`, for `g` from 0 to 999 | 0.25 | 0.502444601190922 | not run |

So it gives the last digit of the first row, and brings back the wrong first digits that [331](../331-small-and-ill-conditioned-numerics.md) removed, which `precision.slt` and `moments_lose_no_digits_to_a_large_mean` forbid.
Using it only for sorted rows is no better, as the third row shows. Over unsorted rows PostgreSQL has no one answer ([769](769-rare-queries.md)). An answer cannot be both PostgreSQL's and accurate, and we keep the accurate one.

PostgreSQL 15 itself gives three answers for the first three values, by their order: 0.12037037037037035 for 1, 1/2, 1/3; ..36 for 1, 1/3, 1/2; and ..39 for 1/2, 1/3, 1. Ours, ..38, lies among them.

## An ungrouped column on the catalog

In `SELECT n FROM (SELECT k, count(*) n .. GROUP BY k) q GROUP BY k`, DataFusion sees that `k` decides `n`, and adds `n` to the keys. The rows are those of `GROUP BY k, n`, where PostgreSQL gives 42803.
It adds such keys while it builds the plan, and there they look like written ones. A check of our own would have to resolve the names of the query a second time, and could refuse valid queries of tools. It was not built.

We tried by hand to write the keys as `GROUPING SETS ((k))`, for which DataFusion adds none. It then does reject the query, but with 0A000, and the catalog refuses positions within grouping sets. So ordinary queries cannot be rewritten that way.

## A quotient that does not fit its decimal

Arrow needs the type before the first value, and no decimal of 38 digits holds all quotients. Text was tried and was concatenated by pandas, and a double drops digits ([642](642-averages-arrived-as-text.md)). The explicit 22003 stays.

## ADBC's old parameters

The driver sends the old values again, just as when they are passed again ([447](447-empty-parameters-wrote-again.md)). A node could refuse that only by refusing every honest repetition of a row.

## The unnamed statement

It outlives a simple query, so a Bind that PostgreSQL rejects runs the statement that the client prepared last. Dropping it is easy, but can only turn a right answer into an error, and we could not show that no driver relies on it. No fix was built.

## The name of a cast on the catalog

`'pg_class'::regclass` is called `?column?`. The value is right. Naming it after its type would make outputs called `oid` or `name` beside the catalog's own columns of those names, in the very queries that tools send. It was found last, and no fix was built.

**Tests.** `tests/known_oddities.rs` has the first two and the last two, and the README names those of the others. All are expected to fail.
