# A starved node's errors can still be late

**How it showed.** Under a quota of a hundredth of a core, at loads of 130 to 340, in six faults each before and after [729](729-a-starved-node-among-busy-peers.md). The latest error of each fault came after 15 to 27 seconds before, and after 21 to 32 afterwards.
So that change has not helped here. Six faults are too few to say that it has done harm.

**Cause.** The node learns late that it is starved, and its errors then come one by one, over ten seconds and more. Its threads share one millisecond in every hundred.
The probe's thread had 2 to 5% of that, with or without its short naps, and most of the rest went to `io`, `session`, `control` and `short`.

**Fix.** None. It would have to stop all work that it can no longer finish, and answer its clients from one thread. The check now excuses such an error only until 30 seconds after the fault has ended, where it had no limit.
A limit of 40 seconds on the whole wait was tried first. But the fault lasts that long and 36 were seen, so this bug could have failed the check by chance.

**Test.** The check's faults `starved` and `starved_leader`, through `check/known_bugs.py`.

**Cost.** None.
