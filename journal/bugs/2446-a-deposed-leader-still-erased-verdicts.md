# A deposed leader still erased verdicts

**Found by** reading, as what [853](853-a-deposed-leader-erased-verdicts.md) had left. No statement was seen to be late for it.

**Cause.** Each bulletin replaced the last, and none carries a term. An old leader whose disk hangs went on accusing itself, until its successor had named it too.

**Wrong belief.** That this needs a change of the wire. The receiver knows the sender, and a leader without a majority sends only bulletins that name itself.

**Fix.** Such a bulletin is added to the last one from another, sound leader, for the 10 seconds that this lasts.

**Test.** `a_leader_that_is_unwell_erases_no_verdict_of_another_and_keeps_none_alive` in `health`.

**Cost.** If a new leader turns unwell at once, its predecessor's verdicts last some seconds longer.
