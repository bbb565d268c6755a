# What a derived table means, and how a query finds it

## The problem

On 400 nodes with 69 GB a query of the mix cost about 5 core-seconds. Four times the rate leaves about 1.8. Nineteen of Larkspur's 22 queries
are aggregations of joins whose literals vary, and most have answers of a few hundred rows. Monthly revenue reads 240 million rows, and everything that
any of its texts can ask is in 4,384 groups. Faster kernels cannot close a gap of that size. But a load with corrections comes every minute, so a stored
result is worthless unless it stays exact while it lags.

## Rollups are Z-sets

| option | |
|---|---|
| One row for each group, updated in place | Upkeep is a join, a delete and an insert, and a reader still has to merge the difference. Not built |
| **A group may have several rows, and some are negative** | Upkeep appends the very query that a reader adds to the stored rows, so there is one piece of algebra |

A reader adds the rows up and drops groups whose count is zero. A sum also needs the count of its values, to become NULL again. That column is left out where the
argument cannot be NULL, which the matcher checks against the table's present definition.

Three things cannot be subtracted, and only the first was expected:

- `min` and `max`.
- A sum of numerics without a scale. It has the scale of its longest term, and `x + 0.00001 - 0.00001` keeps five digits.
- The spelling of a key. If 1.0 is deleted from a group with 1.00, the stored key may be the one that is gone. Such types are never keys.

The first two are stored, and rebuilt after a delete.

## The difference of a join

It telescopes: `ΔA ⋈ B(earlier) + A(later) ⋈ ΔB`. The question was where `B(earlier)` comes from. None of the losers was built.

| option | |
|---|---|
| `B - ΔB`, as a union | Runtime filters do not pass a union, so each term would decode all of a fact |
| Inclusion and exclusion over later versions only | 2^k - 1 terms for k changed tables. One load changes seven tables of the widest query: 127 terms |
| **A scan of the earlier version** | k terms, each with plain scans. The version is pinned anyway, for the deleted rows' values. It took ten lines |

With runtime filters, such a term delivered 149 of the 3.9 million line items. Added and deleted rows are one union within a term, so the other tables are read once.
For that, a union had to keep its inputs' partitioning, which it now does in every query.

Left, semi and anti joins are linear in their left side only. When their right side changes, the left rows that match a changed row are joined with both versions.
One rule covers all three kinds, and a right side may be a join itself.

## Matching

Matching follows Goldstein and Larson, without their use of foreign keys, since none is enforced. Conditions are compared as expressions, modulo the columns that equalities make the same.
There is no subsumption of ranges: a condition whose literal varies becomes a key, so none was needed.

Expressions carry all that they depend on. The binder turns `now()` and the time zone into literals. So equal expressions have equal values, and no list of stable functions is needed.

A rollup computes on rows that the query would have filtered out, and a difference on pairs that never existed together. Either can overflow. Forbidding what can fail would
forbid `quantity * price` on integers. Instead a query that fails with a derived table runs again without it.

`check.rs` writes the definition back into the rewritten block and compares it with the original. It shares the spelling of expressions with the matcher, and it does not cover
the difference's algebra or copies. Its first finding was a false alarm: comparisons were put in order only at the top of an expression.

## Tests

The planner's random queries get derived tables for random parts of themselves, some spoiled on purpose, and four random versions of their base tables. `shardline.reuse = always`
exists because no rollup is cheaper on such small data. Six bugs were planted:

| bug | found by seed |
|---|---|
| Later versions in every term | 56 |
| Upkeep drops a row whose count is zero and whose sum is not | 262 |
| Emptied groups stay | 19 |
| A left join is taken for linear | 75 |
| The extreme of a key sees deleted rows | 421 |
| A sum whose values are all deleted is 0 | 2,648, once most deletions were updates |

The suite runs 700 seeds, so `tests/matching.rs` has a case for the last.
