# Planted bugs of staleness

[1500](1500-what-a-derived-table-means.md) planted bugs in the algebra, for the planner's own tests. Nothing had shown that `check/reuse_fuzz.py` notices a table that is merely believed to be fresher than it is.
Six such bugs were put behind a variable of the environment, which was never committed. Each ran on two nodes, from seed 300, for 100 s on starved cores.

| bug | wrong answers | in about so many queries |
|---|---|---|
| A base table that has only lost rows counts as unchanged | 43 | 800 |
| Only the first of several changed base tables counts | 35 | 800 |
| A transaction's own writes are ignored | 4 | 800 |
| A refresh records the latest version, and not that of its snapshot | 32 | 800 |
| A TRUNCATE is ignored | **0**, and then 3 | 800, and then 7,500 |
| A difference begins one version late | **0** and **0** | 850, and then 5,700 |

So five were found. The fuzzer seldom truncates, but `a_derived_table_ends_with_what_it_reads_and_outlasts_other_changes` finds that bug in two seconds.

**The sixth was missed.** The version that it skips is nearly always the table's own commit, which changes no base row. It also made refreshes fail with 40001, since those name the version that they move from.
The fuzzer counted 258 of these, and excuses them all as races. So it would not notice that upkeep has stopped altogether. Several tests of `tests/derived.rs` wait for a refresh, but they were not run with this bug.

Without a planted bug, 7,890 queries agreed with PostgreSQL on the builds that led to [1780](1780-upkeep-waits-until-waiting-has-cost-as-much.md), on 4 and 24 nodes, through 32 kills and pauses. None had to start again without its derived table.
