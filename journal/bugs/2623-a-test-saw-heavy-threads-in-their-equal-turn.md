# A test saw heavy threads in their equal turn

**How it showed.** On a busy machine, `heavy_work_is_done_by_threads_that_give_way` found a niceness of 0 where it expected 10.

**Cause.** The test was at fault. Since [2250](2250-other-programs-starved-heavy-work.md), heavy threads that were starved for four seconds get equal turns for two, and the test looked once.

**Fix.** It waits for the niceness, which must still be exactly 10 more. When the equal turns end is held by `a_starved_thread_gets_equal_turns_in_every_third_period`.
