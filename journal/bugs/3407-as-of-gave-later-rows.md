# AS OF gave the rows of a later moment

**Who found it.** An independent test of history.

**How it showed.** A commit that a cut held up for nine seconds, or one through a node whose clock was a minute behind, made `AS OF` show rows that were written after the time asked for.

**Cause.** A commit kept the time at which it was first sent, and the state machine believed any step back of over five seconds. The table's present state then seemed to have begun that early.

**Fix.** The leader gives the time, and no state claims a time on which believable clocks disagree ([3400](../3400-the-catalogs-time.md)). Only the leader says whether a table is unchanged, since another voter may be behind.

**Test.** `no_clock_no_cut_and_no_passing_shortage_costs_a_state_or_shows_another`, and those of `clock.rs`.

**Cost.** 55000 for times closer to a commit than the clocks agree. One case is left: see the end of 3400.
