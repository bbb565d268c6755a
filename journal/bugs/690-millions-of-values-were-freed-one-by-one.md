# Millions of values were freed one by one (taken back)

This change and its test were undone in [694](694-packed-groups-needed-the-disk.md).

**How it showed.** As in [609](609-a-large-statement-stops-late.md). At 2.5 GiB, a node used 1.4 s of CPU time in the two seconds after the cancel of eight `max` of texts, and 0.18 s for eight of integers.

**Cause.** Each group's text or long numeric is an allocation of its own, and a table frees them all in one step.

**Fix.** Once a worker's table holds four million such values, it packs its groups into batches, as it does when it must spill, and starts a new table. The batches stay in memory if there is room (`operators/src/aggregate/mod.rs`). At 1.2 GiB the worker then stopped after 0.12 s of CPU time. The old build, run beside it, took 0.32 s at 1.5 GiB. That was one run of each, on a busy machine.

**Test.** `memory_held::a_crowded_table_packs_its_groups_and_keeps_them_in_memory`. The random tests of aggregation now also run with a limit of 20 values.

**Cost.** Such an aggregation merges its groups a second time, and spills its last table. A partial one sends its groups sooner. That was not timed.

**Failed attempt.** With batches of the usual size, the stop took as long as before. Cut into 32 partitions, they were again millions of allocations. So these batches are 32 times as large.

**What is left.** Large blocks too take about a tenth of a second for each GiB, and each aggregation of a statement has its own four million. So the known issue stays, for larger statements than its test can afford.
