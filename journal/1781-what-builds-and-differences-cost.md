# What builds and differences cost

**The problem.** In the run of [1780](1780-upkeep-waits-until-waiting-has-cost-as-much.md) at 24,000 an hour, recurring shapes fell from 1,157 to 403 core-seconds. But 18 builds took 281, and 23 refreshes 82.
Five builds had not been repaid when their shapes ended. Recurring queries moved 2.07 MB each, against 7.40, and upkeep another 2.09, nearly all of it in builds.
So **the aim of a fifth of the bytes is missed**: it is 28% without upkeep and 56% with it. Shapes that last 65 s spend most of that on their first four statements and their build.
Refreshes add only 0.05 MB a query, and the four shapes that get no table 0.34.

## The price of a build

It was 50 ns for each base row. A build costs far more where it has many groups, since each node then sends nearly all of its rows. Fourteen builds on 36 nodes with 1.6 GB were compared with the planner's cost of their queries:
70 to 390 ns for each unit, and 170 in the middle. The old guess had been up to fourteen times too low.

The price is now 100 ns for each unit. That is on the low side, since a build mostly runs on idle cores and the queries before it do not. This came after the runs of 1780, and its gain has not been measured.
It should spare short-lived shapes their builds, and costs lasting ones a few more statements each.

## Other changes

| change | seen | gain |
|---|---|---|
| A difference of more than four scans is not planned if they alone cost a fifth of the query | Of 16 lagging queries, all that gained were at 0.11 or less. One at 0.21 was chosen, and took 606 ms of CPU against 527. The others were planned and declined | That loss, and 80 to 430 ms of planning for the join of eleven tables |
| The winning plan is kept, and not searched for again | By reading | One search of two or three |
| A small rollup's rows are computed as an answer, and then loaded by one node | A plan that writes cannot use a replica group | **None on 36 nodes**: 15 refreshes took 6.7 core-seconds before and after. Not measured apart on 400, where groups halve a query's cost |
| A table whose difference cost 1.5 times its build is computed anew from then on | On 400 nodes, 15.6 and 18.4 core-seconds against 8.9, and that table was dropped for it. Another took 7.6 against 2.6 | Those differences, from each table's second refresh on. The runs were too short to show it |
| A base table that has not just been written needs no four seconds of watching before a build | By reading | Up to four seconds for each new shape |

## Shapes without a table

| shape | why |
|---|---|
| The top rows of a join, and an export | They have no groups |
| Customers without an order since a date | The literal that varies is inside the `NOT EXISTS`. It would take the latest date for each customer, and a maximum cannot take deletions |
| Stock against demand | It came six times in the run, and its rollup would hardly be smaller than the fact |

Rollups by customer and day, or product and day, have 12 to 15 million rows and save 60 to 80%. With the ad hoc queries, these are nearly all that is left once the tables stand. No mechanism was added for them.
