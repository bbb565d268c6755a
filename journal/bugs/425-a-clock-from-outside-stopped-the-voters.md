# A node that had been cut off stopped the catalog when it came back

**How it showed.** In the simulation of six nodes, a voter was cut off and lost its vote. The others restarted, and then one of them died. When the network healed, the catalog stopped, although four of five voters ran.

**Cause.** The common clock of [419](419-a-voter-restored-with-its-memory.md) begins at zero when all voters restart. The former voter still had the old one, far ahead, and sent it with its calls. Every voter took itself
for restored, started again, and waited for the dead one. By reading, a voter whose clock had gained 5 seconds while it was cut off did the same. At 100 parts in a million, that takes 14 hours.

**Fix.** A running voter heeds the clock of its fellow voters only, and of a candidate or leader whose term is not behind its own. A voter that hears no other allows for a drift of a thousandth, either way:
it sends the earliest time that it can be, and compares with the latest.

**Test.** `simulation`: `a_former_voter_that_was_cut_off_does_not_make_the_voters_start_again`, which failed without the fix. `catalog`: `clocks_that_drifted_apart_while_a_voter_was_cut_off_show_no_absence`, a unit test that needs the new state, and so never ran without it.

**Cost.** A restore is missed if it goes back by no more than 5 seconds and two thousandths of the time for which the two voters had heard nobody. No format changed.

**Left.** Voters that are cut off together hear each other, and allow for no drift. If they are ahead when they return, the others start again.
