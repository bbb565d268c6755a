# When to stop a stage that is over its estimates

## The problem

Sizes were measured only at checkpoints, and only sides that were about to move had one. A join that was believed to be small, and whose rows went straight into the next join or an aggregation,
ran to its end however large it was. Outside tests found 73 to 91 times DuckDB's CPU that way. [Journal 1122](1122-stopping-a-run.md) built the stop. This entry is the policy.

## Choices

Only the chosen options were built. The others were weighed.

| Question | Options | Chosen, and why |
|---|---|---|
| Who notices? | The coordinator polls on a timer; each node has limits | Limits. A stage that goes well sends no message, no clock decides anything, and a seed of the simulation replays. A limit is two bytes in the plan, and an operator that cannot reach its limit gets none. |
| Whose figures decide? | Those of the node that rang, times the number of nodes; a poll of all | A poll. The node with a hot key always rings first, and its count says nothing of the others. |
| Stop first, or plan first? | Stop at every overrun; search while the stage runs on | The search. Many overruns leave the best plan as it was, and a stop would only repeat the work. |
| What does the planner hear? | The counts, as lower bounds; a projection | A projection: rows so far, over the share of the driving scan that has been read. An alarm rings at four times the estimate, so a lower bound would hide whether the error is 4 or 4,000. |
| What is corrected? | The set of relations that was seen; the relations that the join's conditions connect | The latter, by a factor that counts wherever they first meet, as in DB2's LEO. Otherwise the search takes another order with the same join in it, because that one still looks small. |

The two plans are compared in the planner's own unit. Going on costs what is left of each operator, scaled to its projected rows, plus the best plan after that stage's held results.
The new plan must cost less than 60% of the first part plus all of the second.

One batch of a probe side may make any number of rows, so a join can have read all of its input and be nowhere near its end. An operator that is past its estimate is therefore never taken to be
more than half done, unless its rows have a bound. If it is much further from its end, the next alarm at four times the rows says so.

## What it finds

TPC-DS at scale factor 2 on eight nodes, before the estimate of a calendar under an OR was mended ([1301](1301-estimates.md)):

| Join of a fact with its calendar | Estimate | Seen at the stop | Estimate after it | True |
|---|---|---|---|---|
| q04, store sales | 44,000 | 279,000 | 1.9 million | 2.2 million |
| q04, catalog sales | 22,900 | 595,000 | 1.0 million | 1.1 million |
| q47 | 31,600 | 324,000 | 1.3 million | 1.3 million |

Each stopped stage had used 0.2 core-seconds. The stop of q47 did harm: the new plan moved 4.0 MB where the old one had moved 0.9. The join was right now, but its groups were put at 929,000 and are 102,000.
Two errors had cancelled, and a stop mends only those that are too low. That is what led to the estimate of groups in 1301.

`tests/overruns.rs` has a join of three copies of a table, whose filter hides that 20,000 rows share 100 keys. It is stopped, and the new plan aggregates before it makes 800 million rows.

## What is not watched

- Work that delivers no rows. A join that compares many pairs and rejects them rings no alarm.
- Estimates that are too high. Runtime filters hide rows from the meters, so a low count proves nothing.
- Point plans, which have limits of their own, and stages that read a client's rows, export, or evaluate a volatile function.

A stage that is stopped loses all of its held results, also those that were complete.
