# The tests that had been eased

A developer who wrote none of these changes read each of them, and the test as it is now.

| Commit | The change | Verdict |
|---|---|---|
| 0defce90 | The judge's test that an uneven overload blames nobody gave way to one that no statement fails | The new test is sound, but the old one was the only one of an open bug. It is back unchanged, as a test that may fail |
| 3f43d817 | `known_oddities.rs` demanded our own answers | Strict again. It demands PostgreSQL's, or is expected to fail |
| c4a14804, 67dfb1b5 | The check excuses a wide join that is at work when its own node is killed | Accepted. No promise limits a statement that makes progress. An error from a node, a join that is given up, and silence through an outage all still count. A join that hangs for under 120 seconds just before such a kill goes unseen |
| af6a9c3b | `overload.rs` excuses a missing verdict where most voters stall | Accepted, as in 1480. That assertion only shows that the fault took hold. Every statement must still succeed |
| 745a5c61, de473edc | Two tests of Flight behind a proxy void a run in which the driver dropped its token | Accepted. The traffic must prove the drop, the rows are checked in a void run too, and five void runs fail. The refusal itself stays a known issue |
| 62a3f46c | A test of replica groups waits for its plan | Accepted. It demands the same plan and the same answer, and no promise says when a group is used |
| df58a88a, ac653535 | Fault tests were moved to files | Accepted with 7cc3b436, after which fifteen run both ways. Tests that damage, count or hold up files need files. In the check, one node in three has the default limit and another 4 KiB, so both kinds of write meet its faults |
| 79af59c7 | A leader with a slow link could be replaced late | Strict again since 107c4fb9, with four seeds instead of two. Two documents still told of the bug, and no longer do |
| 52a32c69 | `tests/bytes.txt` was recorded again | Accepted. Query 1 is explained below. No other rose by more than 7%, and two fell |

## Query 1's 16%

One run of each build, on eight nodes and 0.1 GB:

| | recorded before | b0da9c4 | 2c573293 |
|---|---|---|---|
| bytes moved | 3,185 | 3,314 | 3,692 |
| under `EXPLAIN ANALYZE`: rows | | 288, in 1.5 KB | 288, in 1.4 KB |
| the same: plans and reports | | 2.4 KB | 2.9 KB |

No more rows move. Of the 518 bytes, about 130 were there at b0da9c4 already, and the meters' reports add 160 ([1121](../1121-metering-every-run.md)).
The rest is in plans and reports too. The query now sums by day before it joins the calendar, so each node gets, and reports on, two more operators.
