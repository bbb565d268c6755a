# Slow answers of the catalog added up

**How it showed.** Found by reading. A write that is tried again asks the catalog up to 40 times meanwhile ([712](712-late-errors-while-most-disks-hung.md)), and all those calls shared one deadline, of as little as 8 seconds.
So where each answer took over half a second, as under overload, a long write that was getting on would have failed with 58000.

**Fix.** Each call has the whole time. Where answers are prompt that is as before, since those cost nothing.

**Test.** The coordinator's `slow_answers_of_the_catalog_do_not_use_up_the_time_of_a_write_that_is_tried_again`.

**Cost.** None known.
