# The fuzzer gave way to the other tests

**How it showed.** In three runs of CI on a crowded machine, the fuzzer's run with `query_memory = 1kB` met its timeout of a minute. Halving the cost of the first such query ([2961](2961-few-groups-were-added-row-by-row.md)) had not ended that.

**Cause.** Seeds 14 to 17 each have a join on an inequality that takes 3 to 10 core-seconds in 1 kB. Their profiles are flat, and they wait for nothing. They come at the same time, on one cluster.
By reading, they then count as heavy, and heavy threads get a tenth of a core that others want too. The simulation wants all of those cores just then. We did not trace the threads during a failure.

**Wrong guess.** That other builds on the machine took the CPU. With half of the machine kept for CI, it failed again.

**Fix.** The test judges a time, so it runs among the stages that have ten cores of their own. Its seeds, queries and timeout are unchanged. Its slowest query then took 28 s, with sixteen seeds at once.

**A second mistake.** To save time we then gave it four cores beside those stages, since it used two on average. It failed there, on a quiet machine: its nodes have six threads for heavy work, and PostgreSQL needs cores too.

**The deeper cause.** The query that failed there takes 22 s alone, on one thread. Its anti join reads 167,000 probe rows once for each block, and in 1 kB a block has a handful of rows.
Beside a large probe side, a block now takes 128 rows or 32 KB even if it is refused them. Small inputs are cut as finely as before, so the tests cover what they did.
