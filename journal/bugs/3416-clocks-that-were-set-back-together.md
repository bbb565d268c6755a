# Clocks that were set back together showed deleted rows

**Who found it.** An independent test of the fixes in this release.

**How it showed.** After all clocks stepped back by 20 seconds, `AS OF now()` gave rows that had been deleted. On a cluster of one whose clock was an hour behind for a minute, an earlier moment showed a later row.

**Cause.** The catalog goes on by the steady clock for 30 seconds, and so its states claimed times that users had yet to see. Once it followed, it took only the times up to the last commit for repeated.

**Fix.** The leader refuses `AS OF` while the median has jumped back, or the last commit lies in the future. A state ends no later than the median says. New states begin after the latest time that the clocks had shown.

**Test.** `no_deleted_row_is_read_as_of_now_after_all_clocks_were_set_back`, `the_clock_of_a_cluster_of_one_erases_nothing_by_a_jump_and_shows_no_other_state`.

**Cost.** No `AS OF` for at least 30 seconds after such a step.
