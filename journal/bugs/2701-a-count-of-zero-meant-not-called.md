# A count of zero meant "not called"

**Found by** an independent test of the fix for [2349](2349-a-count-could-not-hold-every-setval.md).

**How it showed.** After `START 5`, `setval('s', 3)` and one `nextval`, the sequence showed `(5, false)` and not `(4, true)`.

**Cause.** That `setval` stores a bare count of -1. The draw made it 0, and a bare count of 0 stands for a sequence that was never called.

**Fix.** From cluster version 6 on, a draw whose result a bare count cannot hold stores the whole counter.

**Options.** `setval` could store the whole counter for each negative count. That needs no branch on the version in the state machine, but leaves the counts that are stored already.

**Test.** `a_sequence_shows_the_value_just_before_its_first_once_it_has_given_that`.
