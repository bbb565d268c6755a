# Short statements used up a query's tries alone

**Seen** once, in CI on a machine with a load of 300: one of five queries of `queries_that_each_fit_into_the_spill_quota_all_succeed_together` got 53100, with the hint that others hold the room.
So it had used all three of its tries alone. 48 more runs of the test did not show it, and the cause comes from reading.

**Cause.** "Alone" looked only at heavy tickets. These five queries begin as short ones. While some of them stand still with most of the quota, the one that has failed gets its ticket at once, three times, and fails at its first spill.
A statement that has just failed also gives its ticket back a moment before its files are closed.

**Options.**
- More tries, with growing pauses. A query beside a cursor that holds the quota for good would then get its error after half a minute.
- Wait for short statements before the first try alone. Every such retry would lose a second or two, since the leader does not hear when a lent ticket ends.
- **Chosen:** the second and third tries wait for the short statements that began before them, and for at least half a second. Later ones do not hold them up, and the patience of 30 s stays.

The queue's test `one_that_lacked_room_twice_waits_for_earlier_short_statements_but_not_for_later_ones` pins the rule.
