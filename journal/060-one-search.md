# One search for join order, exchanges and the ways to send less

**Problem.** The best order depends on the exchanges (Larkspur 20 has four inputs on one key), and both depend on what can
be aggregated or filtered before it moves. The query is also planned again after every stage, so the search must be quick.

## The shape
The alternatives were reasoned about, not built.

| Option | Why not, or why |
|---|---|
| Order the joins, then add exchanges | It cannot prefer an order because that keeps a partitioning. |
| A Cascades memo with rules | It can say everything, but its time is hard to bound and its code hard to read. |
| **Dynamic programming over connected sets (DPccp), keeping one plan for each partitioning** | Chosen. |

- A side that is about to move is offered in several *forms* (`shrink.rs`): without NULL keys, distinct, partly aggregated,
  reduced by the other side's keys. Each strategy takes the cheapest form. A new way to send less is one more form.
- The right side of an outer, semi, anti or mark join stays whole, and attaches to any set that has the relations that it reads.
  This gives up `(a ⟕ b) ⟕ c = a ⟕ (b ⟕ c)`, and needs no tables of conflicts.
- A held result replaces a *set of relations* in the unchanged graph. Turning the last plan back into a query was the other way,
  but it would have frozen every partial aggregate and reduction that had not run yet.

## Planning time
Single runs on a busy machine. Most Larkspur queries take 0.05 to 1 ms, queries 15 and 20 take 2 to 4, and query 10 takes 10.

| 20 tables, ms | chain | star | clique |
|---|---|---|---|
| up to 600 pairs; greedy steps plan every adjacent pair in full (`9eb9040`) | 52 | 89 | 171 |
| up to 400 pairs; greedy steps compare row estimates only (`7e1a2ba`) | 32 | 26 | 79 |

## Wrong guesses
- **Key columns as independent.** Query 16's semi join was expected to give 10 rows, and query 20's joins one, so its plan sent
  what followed through a single node. Columns that are joined together are nearly always a key of one table, so their
  combinations are now capped at the largest table's rows.
- **Keys as uniform.** On 100 nodes with shuffles forced, query 20 joined reviews to line items by product first: 95,000 rows
  expected, 59.5 million found. Hot and Zipf keys are now taken to meet themselves on the other side.
- **A reduction's source as free,** since it is joined anyway. The search found the hole at once: for query 13 it took its keys
  from a 37 MB plan that it then did not join. A reduced side may now be joined only to the very plan that reduced it.
- **An unknown column as a key.** By accident we ran all 22 queries with row counts but no column statistics. Every join was
  expected to shrink: 1.26 MB a query, and 83 MB for query 15. A guessed key now refers to the side with fewer values, and
  aggregation is done in two phases unless statistics say that it will not pay: 0.63 MB, and 8 MB (`38ae2fa`).

## How we know that plans are right
Random queries run as written, and as planned on simulated nodes with false statistics and false measurements. 100,000 agreed at
`d347bf7`, and the suite runs 3,000. Five bugs were planted, one at a time:

| Bug | First failing query | Found by |
|---|---|---|
| an anti join's condition trims its left side | 14 | rows |
| the left side of a left join is reduced | 32 | rows |
| grouping on a padded key in one phase | 35 | the validator |
| keys of any attached relation filter the left side | 164 | rows |
| an attached relation is partly aggregated | 2,432 | rows |

Its columns are all integers, and it has no volatile functions.
