# First copies passed the budget

**Found by** independent tests of connectors and of limits.

**How it showed.** With 32 copies at once a leader of 128 MiB had 205 to 245, and with eight copies of rows of 7 MB it had 157 to 221.

**Cause.** All appliers copied at once, with buffers that are never refused. A large row was counted once, and held four or five times.

**Fix.** Two to eight copies run at once, by the pool. A copy waits for its turn only once it has its snapshot, so a source with a long transaction holds up nobody. Large messages of all subscriptions share an eighth of the pool, and each is written before the next is read. The peaks are now 73 and 85 MiB.

**Test.** `subscriptions::progress::the_first_copies_of_all_subscriptions_at_once_stay_within_the_budget`.

**Cost.** A small copy may wait for large ones. A row of more than a 64th of the pool takes a statement of its own.
