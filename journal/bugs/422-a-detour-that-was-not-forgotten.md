# The later pieces of an update were asked of an earlier source

**How it showed.** By reading. After a detour, a node whose own voter gave the first piece of an update asked for the rest from the voter of the detour, for up to 30 seconds. If that one had since gone silent, it cost a wait. No answer was wrong.

**Cause.** The client noted who answered only if it was not the first choice, and so never forgot the last one.

**Fix.** An answer of the first choice clears any other source.

**Test.** `catalog`: `a_detour_ends_when_the_nodes_own_voter_answers_again`. It fails without the fix.

**Cost.** None known.
