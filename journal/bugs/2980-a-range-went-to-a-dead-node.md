# A range went to a dead node

**How it showed.** While nodes were killed in turn, `CREATE TABLE u AS SELECT id, row_number() OVER (ORDER BY id % 10) FROM t` succeeded with 1.2 of 1.5 million rows. All rows of one range were missing.
The same query without the write lost a range in one of 163 runs. No release had it, since it came with [kept work](../2820-kept-shuffles-in-waves.md).

**Cause.** A long statement keeps its planner, which goes on planning for the nodes of the first attempt. `Step::fit` gives a step's ranges to the nodes of the present one, and proves the step there.
But it was called only as an attempt began, for the stage that was under way. A sort by ranges first holds its input, and cuts it in a later stage.
That stage still named the dead node, and an exchange drops the rows whose node is not among its receivers.

**Fix.** Every stage is fitted and proved for the attempt's nodes just before its first wave. Before, no later stage was proved on the nodes that ran it.
Of mixed queries under kills and stops, 30 of 3,354 had been wrong. Now none of 5,031 was.

**Why the tests missed it.** No scene under faults had a sort or a window by ranges.

**Test.** `kept_work::a_sort_or_a_window_by_ranges_loses_no_range_with_its_node`.

The exchange had dropped those rows without a word. It now fails a shuffle by ranges that has a row for no receiver, so a like mistake would be an error.
