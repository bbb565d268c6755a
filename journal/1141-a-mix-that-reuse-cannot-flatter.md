# A mix that reuse cannot flatter

## The problem
Larkspur's mix has 22 shapes with three sets of literals, and its loads only append to two tables. Query 3 has no literal at all, and query 1 has three values.
A cache of 66 results would serve nearly all of it, and a rollup would never meet a deleted row or a changed dimension.

## Choices
| | Rejected | Chosen |
|---|---|---|
| Fresh literals | More `--variants`: dates move by at most 21 days, so most shapes have 22 texts. A filter on a random amount in every query: no rollup could ever serve it, which is as unreal the other way | Both ends of each range of dates vary, and some attribute. Each shape has over a thousand texts, and a text that was asked is drawn again |
| Shapes that change | Shuffling the weights: the cost of the mix then changes with the seed, and an adviser has seen every shape before halfway | The published queries are cut into two sets of equal weight in each class. Each half asks one. Only the lookup of one order is in both |
| Shapes that never recur | A long fixed list | A random walk over the foreign keys from one of the five facts, with random groups, sums and filters. Parts are sorted, so equal shapes have equal texts and are drawn again. Their *joins* do recur, as users' would |
| Corrections | Only to new rows, or in one range of keys | Spread over the last quarter by a modulus, a few of any age, and in the columns of dimensions that queries join, filter and group by. Deleted customers leave orphans |
| Finding the rate | Phases of one run: an overloaded phase spoils the next, and only one has the change of shapes | `--climb` runs each rate by itself, and judges it before the next |

The bytes of recurring shapes come from `shardline.queries`, since the kernel cannot tell whose bytes it carries. The first try marked each query with a comment, and found none:
the cluster keeps a statement's text without the comment before it. They are now matched by their first hundred characters.

## What is still kind to an engine
The steps of a climb share one cluster, so from the second on, both sets of shapes have been seen. A rate that is found that way must be confirmed by one run on freshly loaded data.
