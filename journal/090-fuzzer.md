# A fuzzer whose queries have exactly one right answer

**Problem.** Our SQL files hold the queries that we thought of, on tables so small that the planner inlines them. A wrong
distributed plan needs a certain join, on certain keys, of tables of a certain size, under a certain estimate.

## Choices
The alternatives were reasoned about, and not built.

- **PostgreSQL is the oracle,** because it defines our meaning. DuckDB would start more easily, but differs in division,
  casts and types, and every such difference would have become a tolerance.
- **No tolerance at all.** Comparing averages within an epsilon works only in the last select list, and not for one that is
  joined on or sorted by. Instead the generator rounds averages, orders by every column before a `LIMIT`, and allows one
  window function for each query block that depends on the order among peers. Any query can then be a subquery of another.
- **Errors are opt-in.** 92% of queries are written so that no row can raise one, and there any error is a failure. Excusing
  every data error would have hidden a division moved below its guard.
- **Shrinking takes back choices.** Editing a syntax tree can make a query with several right answers, and that query then
  "still fails". Each random choice has an address instead, and the shrinker generates again with one more of them forced to
  the simplest. The generator stays plain string-making, and all that it makes is still valid.

## Wrong guesses
- Only 832 of the first 2,000 queries had any rows, and a wrong plan easily gets nothing right. Four fifths of such queries
  are now dropped, uncounted, and about 70% of the rest have rows.
- We took the oracle to be right. Five failures in the first 30,000 queries were PostgreSQL's: after `a.x = b.x`, it answers
  `GROUP BY ROLLUP (a.x, b.x) ORDER BY b.x` in the order of `a.x`, with NULLs in the middle. The generator no longer puts an
  order directly on grouping sets.
- We expected wrong rows from the planner, and found none. It has a validator and its own random tests.

## Bugs found
Each has its case in `tests/sql/fuzzed.slt`.

| Bug | Found by |
|---|---|
| `x = ANY ((..) UNION (..))` was a syntax error | the fuzzer, after 816 queries |
| The planner panicked and the connection was lost. A side whose keys were expected to be all NULL had a row; scaling by 1/0 made a cost NaN, and no plan survived the comparison | the fuzzer, after about 60,000 queries in all |
| `LIMIT 0` ran its input, and raised its errors | the fuzzer, made for one run to fail on the errors that it excuses |
| `CASE WHEN z <> 0 THEN (SELECT .. / z) END` divided by zero, as did `z = 0 OR EXISTS (..)` and a group that no outer row asks for | by hand, after that run. The fuzzer now writes the first form |
| **A wrong answer:** a correlated subquery was computed once for `0` and `-0`, or for `1 mon` and `30 days`, though it could tell them apart | by hand |
| That fix missed the `ON` of an outer join | the fuzzer, about 90,000 queries after it learned the form |
| `x IN ((SELECT ..), 5)` was a syntax error | by hand |

The one wrong answer is one that the fuzzer cannot find: to have one right answer, it never tells equal values apart. It also
writes no volatile function and no parameter. `tests/sql/distribution.slt` covers the former.

## Can it fail?
Seven bugs were planted, one at a time, with the plan validator switched off so that only a wrong answer could give them away.
Each run started from seed 1000, with eight seeds at a time.

| Planted bug | Found after | Shrunk file |
|---|---|---|
| The preserved side of a left join may be replicated | 2 queries | 696 bytes |
| Grouping trusts a key that an outer join has padded | 97 | 760 bytes |
| The left rows of an anti join may be dropped if they cannot match | 175 | 807 bytes |
| A negative `integer` hashes unlike the same `bigint` | 326 | 604 bytes |
| Doubles hash by their bits, so -0 and NaN go astray | 1,855 | 697 bytes |
| `IS NOT DISTINCT FROM` trusts a padded key | 2,800 | 242 KB: the rows did not shrink far |
| Tables are colocated if the first parts of their keys are joined | 2,836 | 932 bytes |

The rarest took nearly 3,000 queries, which is why CI runs 6,000.

## Results
TPC-H at scale factor 1 on 8 nodes: 22 of 22 answers equal DuckDB's.

The run of 110,000 queries is at the end of this entry. Before it, four runs on fresh seeds followed the fixes above, but for
that of the `ON` (and, in the first, of the NaN). They came before the planner learned to keep hot keys in place, to fetch and to sample.

| First seed | Nodes | Queries | Wrong rows | Other failures |
|---|---|---|---|---|
| 3347995828 | 2, 3, 6 | 18,000 | 0 | 0 |
| 3851584696 | 1, 3, 6 | 50,004 | 0 | 0 |
| 1449906096 | 2, 3, 5 | 17,000 | 0 | 2 gave no answer; the run ended when the disk was full |
| 3983910019 | 2, 3, 5 | 15,000 | 0 | the division by zero in an `ON` |

The one that ran to its end refused none.

## The query without an answer
Query 141 of seed 1449906111 has a set operation that reads columns of two enclosing queries. We computed it for every
combination of their values, an estimated 1.1 billion rows, although an equality ties the two together. The second query without
an answer was a simple one of the same seed, probably queued behind it on one connection. The abandoned query may be what filled
the disk, so the fuzzer now cancels a query after a minute.

The cause was an order that we had chosen on purpose: a WHERE applied its conditions on outer columns *after* its subqueries, so that
the rows below could be held and read twice. The inner subquery's domain was thus taken from rows that the equality had not yet met.
Now those conditions come first whenever a subquery reads outer columns too, which already rules out the cheap way to unnest.
The query answers in 1.3 seconds on three nodes. Giving each branch of the set operation only the columns that it reads was only
reasoned about: the branches must be compared for each whole combination, so the product would have come back one step higher.

Not cured: a tie in the WHERE does not reach a subquery in the ON of a join below it, or a LATERAL. The fuzzer has not timed out on one.

The planner's panic had also cost the client its connection. A panic in binding or planning is now error XX000 of one statement.

## A second one
Query 112 of seed 1006397074 joins a table to itself twice on a hot key, inside an EXISTS that ties each of the three to the same
outer column. Lifting those ties out left the joins with the hot key alone. Two values that equal one outer value equal each
other, so the binder now says so below (`with_implied_equalities`), and the query answers in 0.03 seconds. A join that is small
only for each outer row, for any other reason, is still computed in full.

Runs on fresh seeds with hot keys, fetching and sampling in the planner, each stopped to take up a newer build:

| First seed | Nodes | Queries | Failures | Build |
|---|---|---|---|---|
| 1074855799 | 2, 3, 6 | 11,000 | 0 | before both fixes |
| 1963258735 | 2, 3, 6 | 25,000 | 0 | with the first |
| 1851729928 | 4, 5, 8 | 15,000 | 0 | with the first |
| 1822692024 | 2, 3, 6 | 35,000 | 0 | with both |

## 110,005 queries on fresh seeds, at `b196c5e`
Ten machines, clusters of 2, 3 and 6 nodes. **No wrong answer, no internal error, none refused,** and every way to send less was reached. The fuzzer reported two failures:

| seed, query | what | verdict |
|---|---|---|
| 1902849393, 92 | GROUPING SETS over two aliases of one column | PostgreSQL 15 is wrong: it prints `greatest(c1, c0)` as NULL beside `c1` = 58, and agrees with us once `OFFSET 0` keeps it from flattening the subquery |
| 1030221472, 297 | no answer in a minute with broadcasts forced; 0.05 s with `auto` | **Open.** The plan joins three copies of a view on a key with 1,366 equal rows before the join that drops them |

## 224,004 queries on fresh seeds, at `8cbe228` and `94e5cd3`
Five machines; four had clusters of 2, 3 and 6 nodes, and one of 4, 5 and 8. The share refused was 0.00% on each.

| Commit | First seeds | Queries | Reports |
|---|---|---|---|
| `8cbe228` | 1070056009, 2590454655, 3214436814, 1845265259, 3730800976 | 120,003 | 1 |
| `94e5cd3` | 3553220238, 3599665939, 2964124736, 4197418498, 396634123 | 104,001 | 1 |

| seed, query | what | verdict |
|---|---|---|
| 3214436928, 215 | a false 42803, for an aggregate over a subquery on a correlated `WITH` query | **Ours, and it hid a wrong answer.** Over the rows 1, 2 and 3, `SELECT (WITH q AS (SELECT r.a AS c) SELECT sum((SELECT c FROM q))) FROM t r` gave one row, 6, where PostgreSQL gives three. `94e5cd3` refuses it. |
| 3553220345, 35 | `ROLLUP` over two aliases of one column | PostgreSQL 15 is wrong again: a row whose `c0` is NULL passes `HAVING c0 = c0`. With `OFFSET 0` in the subquery it agrees with us. |

Plans counted for each technique at `94e5cd3`: `null_keys` 4,492, `early_aggregation` 1,338, `hot_keys` 1,025, `local_copies` 974, `sampling` 756,
`few_receivers` 629, `relays` 567, `reduction` 292, `shared_filters` 156, `passed_keys` 132, `key_buckets` 90, `late_columns` 82, `broadcast_once` 41, `fetching` 40.

## 100,002 more, at `30eae7f`
From seeds 2175650992, 1239989846, 699561541, 3805708589 and 3238964167. No wrong answer, and all 14 techniques were reached, the rarest in 30 plans.
**Open:** query 22 of seed 3238964217 timed out on 6 nodes, with `size_scale` at 1000. It joins five tables of at most 1,400 rows on one key, and ends in
`FETCH FIRST 8 ROWS WITH TIES`. The cause was not looked for.

## 112,000 more, at `d2d7488`
**No wrong answer of ours, no internal error and no timeout.** The share refused was 0.00% in each run, and 198 differences were excused.

| First seeds | Queries | Options | Plans that spilled |
|---|---|---|---|
| 3701349171, 1186335, 3983199366, 1703854558 | 100,000 | | 0 of 12,163 |
| 3064873075 | 6,000 | `--set shardline.query_memory=1kB` | 641 of 708 |
| 2579362128 | 6,000 | the same, and `--memory 128MiB` | 652 of 738 |

The one report, query 181 of seed 1703854676, is PostgreSQL 15's mistake with `ROLLUP` over two aliases of one column: it prints `c0` as NULL and `c0 > 'b2'` as
false in one row. With `OFFSET 0` in the subquery it agrees with us.

All 15 techniques were reached: `null_keys` in 4,960 plans, `early_aggregation` 1,196, `local_copies` 1,147, `hot_keys` 1,053, `sampling` 751, `few_receivers` 566, `relays` 506,
`reduction` 290, `shared_filters` 195, `thresholds` 123, `passed_keys` 123, `key_buckets` 83, `late_columns` 80, `fetching` 28, `broadcast_once` 28.

## 112,001 more, at `ee6de77`
The same six runs, from seeds 1641819539, 436489516, 2791409508, 3218832177, 2400975838 and 1024124299. **No report at all,** and 0.00% refused. In the last two, 1,276 of 1,430 plans
spilled. All 15 techniques were reached, the rarest in 33 plans.

## 112,003 more, at `d65c3eb`
From seeds 3081666224, 593324182, 2298920492, 724434892, 3650172034 and 3902920400. **No wrong answer of ours, no internal error, no timeout,** and 0.00% refused. In the last two, 1,283 of
1,453 plans spilled. All 15 techniques were reached, the rarest in 17 plans. Query 128 of seed 2298920570 is the same mistake of PostgreSQL's: it prints one column as both NULL and 18.
