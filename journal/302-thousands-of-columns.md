# Tables and joins of thousands of columns

Both problems were found by `shardline fuzz hostile`, on three nodes of 128 MiB on a busy machine.

## A compaction wrote out added columns

**Problem.** Seeds 205009 and 176958842 add over 1,100 columns to a table of 300,000 rows, delete half of the rows and run ANALYZE. The nodes worked on for 4 to 15 s
after the clients had left, and peaked at 114 to 125 MiB. We first suspected ANALYZE. It was the compaction that the DELETE had set off, which starts one to three seconds later. It made
170 million NULLs, buffered them and stored a bit for each, for columns that had cost nothing until then.

| Option | |
|---|---|
| Have the fuzzer wait for upkeep | Reasoned. The waste is real, and took the memory that queries needed: they failed with 53200. |
| A cheaper encoding of NULLs | Reasoned. It changes the format, and the arrays would still be made. |
| **Store only the columns up to the last that has a value** | Readers already take missing columns for NULL, and a segment's index says which chunks have values. The two seeds now stop after 0.05 and 0.10 s, at 41 and 92 MiB. |

One value in the last column brings the whole cost back for the segments that are merged with it. A split still writes all columns.

## A join on 1,600 computed keys

**Problem.** Seed 105198 reached 137 to 149 MiB in three runs of five. The planner gave each key an operator of its own, each of which listed the columns of all below it. The pass that made those
lists never [polled](321-nothing-runs-unchecked.md), so it went on for a second and tens of megabytes after it had been refused memory.

All keys of a side now share one operator, and listing a plan's columns or walking an expression is a poll. The peak was then 56 MiB, but the stop still took 0.9 s: the test for colocation was cubic
in the keys, and is now quadratic. Planning also looked for a cancel only at every 1,024th poll, which is seconds when a step takes milliseconds. It now looks at every 32nd.

## Plans of hundreds of operators

**Problem.** No breach yet, but 268 window functions, or 273 lateral subqueries, from 4 to 16 clients reached 124 and 125 MiB, where the ceiling is 118. We guessed at the threads' stacks, which
turned out to hold 4 MB in all and are counted. Printing what each refused thread had allocated since its last check showed three steps:

| step | between two checks | now |
|---|---|---|
| building a fragment's operators, which checked only on the way down the plan | 13 MB | it checks on the way up too |
| the first poll, which descends through all operators before any batch is checked | 12 MB | each operator's stream checks when it is polled |
| copying the query for the planner | 7 MB | copying a logical plan polls |

By reading, copying a stage and decoding it on another node were of the same kind, and poll too. 32 clients with the windows reached 123 to 124 MiB in three runs before, and 118 in six after.
We did not lower the ceiling instead (reasoned): these steps grow with the plan, so no margin would cover them, and honest sorts of long values need 110 MiB.

## Large groups of `string_agg`, and more slack

**Problem.** Seeds 1100534 and 1200600 reached 135 and 132 MiB on a quiet machine. On our busy one they stayed at 110, so the causes are from reading. A group's buffer doubled without asking ahead,
which copies it whole after a refusal and leaves half of it untouched and uncounted. Its copy into a batch did not ask either. And the final sort listed each entry in 48 bytes, where an entry may have 13.

A large group now grows by a quarter, each of these steps asks first, and the sort keeps four bytes for an entry. Touching every allocation at once would close the hole of spare capacity everywhere, but
it would make all spare capacity resident, on large nodes too (reasoned). So that hole remains for other vectors.

Since steps like these keep turning up, we lowered the limits after all: the largest statement is canceled at 85% of the budget, and the ceiling is at 88%. A node of 128 MiB has 15 MiB above the ceiling,
and had 10. The tests of long values and wide tables are still answered.
