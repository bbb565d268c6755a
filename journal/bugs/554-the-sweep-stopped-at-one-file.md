# The sweep stopped at the first file that it could not delete

**How it showed.** It was found by reading.

**Cause.** The first error ended the sweep, each time.

**Fix.** It goes on, and reports the error at the end.

**Test.** `the_sweep_goes_on_past_files_that_it_cannot_delete`, in `shards`.

**Cost.** None.
