# A new leader doubted the time because of one wrong clock

**Found by** the random histories of the simulation, in CI.

**Symptom.** One voter's clock was two days ahead, and the leader was cut off. After the next large `UPDATE`, the state before it could not be read (55000). No release had this.

**Cause.** The new leader heard two clocks that disagreed, and could not tell which was right. So the states that it began claimed no time before the later one, two days on.

**Fix.** Each voter notes the time of the last commit on which the clocks agreed, and when it applied that by its steady clock. Of two middle clocks, a new leader believes the one that fits this within five seconds. Otherwise the doubt stays.
The leader could have sent its time with each survey instead, which would have changed the protocol.

**Test.** `of_two_clocks_a_new_leader_believes_the_one_that_fits_the_last_commit` beside the code, and seed 5 of `no_clock_no_cut_and_no_passing_shortage_costs_a_state_or_shows_another`.

**Cost.** A wrong clock is believed if it is behind by just as much as the voter was late in applying that commit, while no third clock answers.
