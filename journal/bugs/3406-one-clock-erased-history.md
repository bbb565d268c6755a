# One wrong clock erased history

**Who found it.** A review had listed the leader's clock, and an independent test of history showed both.

**How it showed.** With the leader's clock two days ahead for twelve seconds, all history was gone. A table that was dropped through a node two days behind was gone within seconds.

**Cause.** A state ended at its coordinator's time, and expired by the leader's own clock.

**Fix.** Both go by the median of the voters' clocks ([3400](../3400-the-catalogs-time.md)). Nothing expires by a clock that no other confirms, unless it has run evenly for an hour.

**Test.** `no_clock_no_cut_and_no_passing_shortage_costs_a_state_or_shows_another`, `the_clock_of_a_cluster_of_one_erases_nothing_by_a_jump_and_shows_no_other_state`.

**Cost.** Two calls a second from the leader to each other voter. A cluster of one that restarts more often than each hour keeps its states until room or their number ends them.
