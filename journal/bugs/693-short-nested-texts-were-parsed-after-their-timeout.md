# Short, deeply nested texts were parsed after their timeout

**How it showed.** 300 clients sent a join in 268 pairs of parentheses, and the node worked on for 1.3 s after their timeout ([692](692-hostile-runs-on-fresh-seeds.md)).

**Cause.** A text of up to 1 KiB was parsed however late it was, and without a full turn on a thread, since it may be a `ROLLBACK`. Such a nest takes the parser milliseconds.

**Fix.** A text with more than 64 spaces and signs is treated as a long one: it waits for a turn, and its timeout counts from its arrival (`session/src/arrival.rs`).

**Test.** `fairness::a_short_text_that_is_slow_to_parse_waits_for_a_thread_and_times_out_unparsed`.

**Cost.** A `SET` or a script of them with that many can time out while it waits, as one of over 1 KiB already could.

**Failed attempt.** Counting only parentheses mends the one seed. But nests of `CASE` or `ARRAY[` within 1 KiB took 8 and 18 ms, where the join took 20.
