# COPYs of long lines still passed the budget

**Found by** CI on a crowded host, where `many_copies_of_long_lines_on_many_threads_stay_within_the_budget` failed with 258 of 256 MiB. It had passed twice before.

**Symptom.** In ten runs on crowded cores the peak was 239 to 260 MiB, so passing was luck. Most of the twelve `COPY`s got 53200.

**Cause.** [3651](3651-long-lines-on-many-parsers-passed-the-budget.md) bounded the parsers, but every other buffer on the way also holds a whole line: the cutter's, the queue to the write, the packed copy for another attempt, and the encoders'. One `COPY` of lines of 4 MB took the node to 97 to 141 MiB, two to 190, and three to the ceiling. Yet eleven had a place. At the ceiling, their connections went on growing their buffers, which no statement's watch covers.

**Fix.** The lines of over 1 MiB that a node receives at once may come to a 24th of its pool (`scheduler/src/long_lines.rs`). A `COPY` asks as its line grows. If there is no room, it ends its round and waits, with at most the beginning of that line. It makes way after two seconds if others wait. In six runs on crowded cores the peak was then 172 to 183 MiB, and no `COPY` was refused.

**A wrong turn.** At first a waiting `COPY` kept its round open. It then held a ticket that the one with the room needed, and twelve took two minutes instead of eight seconds.

**Test.** That test, unchanged, and `copies_of_long_lines_wait_for_each_other_and_none_is_refused`.

**Cost.** Lines near the limit are received by one `COPY` at a time on each node, and each turn leaves a segment in every shard.

**The other tests of memory.** All 129 that watch the kernel's figure ran on crowded cores. The nearest to its limit is `a_crowd_of_plans_with_hundreds_of_operators_stops_at_the_ceiling`, by design: 112 or 113 of 116 MiB in nine runs. The next had 113 to 116 of 128 in thirteen. All others stayed within the ceiling of 88%.
