# The sort of a `string_agg` could not be stopped

**How it showed.** On a node of 2 GiB, `string_agg(.. ORDER BY ..)` over one group of 3 million rows computed for 2.6 s after its cancel. The client had its error at once.
With 10 million rows, the whole statement took 22 s of CPU time.

**Cause.** A group's entries were counted, sorted and joined in one step.

**Fix.** That step checks each time that it has read 16,384 entries, also inside the sort.

**Test.** `operators::aggregate::string_agg::tests::the_sort_of_a_large_group_can_be_stopped`. It was not run without the fix. The statement above was followed by at most 0.04 s in three cancels.

**Cost.** A counter in the sort's comparison. It was not measured.
