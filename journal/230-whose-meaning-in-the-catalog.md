# Whose meaning a query on the catalog has

**Problem.** [200](200-the-catalog-for-tools.md) let DataFusion answer queries on `pg_catalog`, and mended wrong answers as they were met.
Nobody had looked for them. So we wrote 190 queries that were meant to be awkward, and asked them of PostgreSQL 15 with the same tables.

| | same | other rows | rows where PostgreSQL has an error | refused, or another error |
|---|---|---|---|---|
| as it was | 96 | **40** | 7 | 47 |
| after the first change below | 141 | 2 | 0 | 47 |

They came from every layer:

- **Values.** `(n * 1.5)::int` truncated, `sum` of bigints wrapped around, `lower` ignored the C collation, and `'07'` in a `CASE` made the integers text.
- **The optimizer.** `p IN (32, 64) AND p NOT IN (64, NULL)` kept rows: the rule that simplifies expressions merges the lists and loses the NULL.
- **Planning.** `RIGHT JOIN .. USING` gave the left side's key, `ORDER BY n + 0` read an alias `n`, and `TABLESAMPLE` was ignored.
- **Our own rewriting.** `IN (SELECT ..)` compared bigints as doubles, and a `regclass` printed as a name only at the top of a query.

| Option | |
|---|---|
| Mend each | Reasoned only. DataFusion has hundreds of functions, and each that was not tried would stay a guess. |
| Our own engine wherever it can bind the query, on tables of values | Reasoned only. The queries that need a `regclass` or an array would stay wrong, and a query's meaning would depend on which engine took it. |
| **DataFusion joins, groups and sorts; `expression` does the rest** | Built. |

Every operator, cast and function is now a call into the `expression` crate, which the fuzzer already checks. What is left of DataFusion is
named in lists: the forms of expressions, three functions of arrays, the aggregates, the window functions and seven optimizer rules.
Whatever is not listed is refused. A `regclass` is a pair of an OID and a name, so it sorts as one and prints as the other at any depth.

The two that still differed sorted a subquery for a `string_agg` around it. Turning off DataFusion's option that drops such sorts
did not help. Giving the sort a limit did.

**The price** is that some queries that were answered rightly are now refused, such as a simple `LATERAL` and `stddev`. To see whether tools lose
anything, we called pgJDBC's `DatabaseMetaData` methods and psql's listing commands on the old and the new program. No answer changed, and none became an error.

## What went wrong
- We took `json_build_object` out as unused. SQLAlchemy needs it, in a branch that no row of ours takes.
- The random queries found what the written ones had not: DataFusion plans the items of `ARRAY[..]` without the outer queries in sight.

`tests/catalog_answers` keeps the written queries, with those that are refused marked as such, and asks 1,000 random ones.
