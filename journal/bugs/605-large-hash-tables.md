# Large hash tables were made without a check

**How it showed.** On a node of 12 GiB, a join of 60 million rows computed for 1.2 s after its cancel, and an aggregation for 0.6 s. On one of 64 MiB, a join copied a column of over 9 MiB in one step.

**Cause.** Putting a build column together, filling the buckets and growing a table of groups were each one step, as long as the table is large. A copy that was refused its memory was made all the same.

**Fix.** A column is copied 64 MiB at a time, and asks for room first. Buckets are filled and linked two million at a time.

**Test.** `operators::join::table::tests::a_large_table_is_copied_and_made_in_steps_that_can_be_stopped`. It calls new code, so it could not be run before.

**Cost.** A few checks for each table. The same cancels were now followed by at most 0.52 s and 0.13 s of CPU time, in three tries each.

**What is left.** Some single passes over a whole table remain: moving one array when it grows, the canonical copy of float keys, the sort inside one group's `string_agg`, and freeing. We did not try tables of tens of gigabytes. Entries [608](608-the-sort-of-a-string-agg.md) and [609](609-a-large-statement-stops-late.md) go on from here.
