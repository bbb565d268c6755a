# The order of a subquery is carried as sort keys

**Problem.** `SELECT row_number() OVER (), amt FROM (SELECT amt FROM s ORDER BY amt DESC) q` numbered the rows in the order in which they
happened to arrive, and then sorted the answer by `amt`. So it looked right and was wrong. `string_agg` and `DISTINCT ON` did the same. An outside
test found it by running PostgreSQL's own idioms. Our fuzzer could not: it wrote only queries that the SQL standard gives one answer.

| option | |
|---|---|
| Refuse such queries | Reasoned only. They are common, and no rule tells those that rely on the order from those that do not. |
| Make operators and exchanges keep order | Reasoned only. Every sorted subquery would be gathered on one node and run on one thread, whether or not anything above it cared. |
| Append the subquery's keys to each window's `ORDER BY` | The first plan. It changes who is a peer, and so `rank()` and every default frame. |
| **Carry the keys upwards in the binder, and let each consumer sort by them** | Chosen. The planner and the exchanges still know nothing of order, so no plan can lose it. |

A window gets one more number: how many of its keys make peers. The keys are added only if one of its calls can tell peers apart, so
`sum(x) OVER (PARTITION BY k)` sorts no more than before.

`VALUES` and `generate_series` have an order too, and `string_agg` over them is a common idiom. But following it in the answer would turn
`generate_series(1, 1e9) LIMIT 5` into a top-N over a billion rows. So an order has two parts: the keys that the answer follows, and further ones that
only decide values. The order of a join's right side is of the second kind, which is what a `LATERAL` top-N under `string_agg` needs.

**The price.** A sorted subquery that is joined, or is one side of a `UNION ALL`, now has its answer sorted, which it had not before.
The first form for `UNION ALL` gave each side its own keys, and nested one union in the next. Review found that 200 sorted branches then exceeded the
limit on depth. Now branches share keys of the same type, and the union stays flat.

**Found on the way**, by comparing about 200 hand-written statements with PostgreSQL:
- `(SELECT .. LIMIT 2) OFFSET 1` is one query there, and was two here.
- `string_agg(DISTINCT ..)` and `DISTINCT ON` come out sorted there.
- Two outputs with one expression are two keys of grouping sets. We first matched PostgreSQL on the rows, and then saw that its own `ORDER BY` on the second
  name sorts by the first. We did not copy that.
