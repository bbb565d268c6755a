# The baseline

**Problem.** Every later gain needs something fixed to be measured against.

The tag `baseline` is commit `6db4914`, the first in which a cluster answered Larkspur's joins. The figures are from `e41e908`,
the next commit, which changes only a journal entry. They were measured from outside with a PostgreSQL client: every answer
compared with DuckDB's, and bytes as the loopback interface counted them, headers and control traffic included.

16 nodes of 2 GiB at 2.76 GB, on one 32-core machine that was busy with other work, so the waits are rough. Bytes are those of
a query's first run.

| query | wait, s | MB | times fewer bytes than the best peer |
|---|---|---|---|
| 01_monthly_revenue | 0.046 | 0.012 | 47.9 |
| 02_store_formats | 0.014 | 0.055 | 29.2 |
| 03_segment_revenue | 0.056 | 5.849 | 2.9 |
| 04_own_label | 0.040 | 0.199 | 16.7 |
| 05_underestimate | 0.032 | 1.573 | 6.1 |
| 06_overestimate | 0.032 | 0.027 | 6.8 |
| 07_return_reasons | 0.027 | 0.587 | 10.3 |
| 08_campaign_attribution | 0.095 | 7.698 | 2.5 |
| 09_top_customers | 0.106 | 6.077 | 7.2 |
| 10_eleven_tables | 0.071 | 0.311 | 19.0 |
| 11_lapsed_customers | 0.016 | 0.357 | 14.8 |
| 12_promotion_lift | 0.042 | 0.522 | 13.7 |
| 13_largest_orders | 0.247 | 17.835 | 1.6 |
| 14_bought_together | 0.084 | 3.234 | 5.9 |
| 15_local_sourcing | 0.091 | 3.052 | 20.7 |
| 16_verified_reviews | 0.072 | 2.052 | 16.6 |
| 17_distinct_shoppers | 0.039 | 0.368 | 11.7 |
| 18_one_order | 0.007 | 0.002 | 71.5 |
| 19_brand_growth | 0.091 | 4.258 | 4.6 |
| 20_customer_360 | 0.059 | 1.114 | 11.1 |
| 21_stock_against_demand | 0.037 | 0.987 | 6.7 |
| 22_weekly_export | 0.075 | 1.676 | 5.9 |
| **geometric mean** | **0.048** | **0.664** | **10.0** |

| `join_strategy` | right on 1, 4 and 16 nodes | geometric mean on 16 nodes |
|---|---|---|
| auto | 22 of 22 | 0.048 s, 0.664 MB |
| broadcast | 22 of 22 | 0.086 s, 1.877 MB |
| shuffle | 22 of 22 | 0.093 s, 2.296 MB |

The peers are Cloudberry 2.1, Spark 4.3 and Ballista 54; a query's best peer is the one that moved the fewest bytes for it.

**A wrong guess.** We expected a plain first version, and to earn the tenfold gain in later steps. But the first planner already
aggregated below joins and reduced by semi joins, and the first exchange already encoded by column. So the baseline is not a
naive engine, and later gains over it look small.
