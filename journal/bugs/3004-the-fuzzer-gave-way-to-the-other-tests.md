# The fuzzer gave way to the other tests

**How it showed.** In three runs of CI on a crowded machine, the fuzzer's run with `query_memory = 1kB` met its timeout of a minute. Halving the cost of the first such query ([2961](2961-few-groups-were-added-row-by-row.md)) had not ended that.

**Cause.** Seeds 14 to 17 each have a join on an inequality that takes 3 to 10 core-seconds in 1 kB. Their profiles are flat, and they wait for nothing. They come at the same time, on one cluster.
By reading, they then count as heavy, and heavy threads get a tenth of a core that others want too. The simulation wants all of those cores just then. We did not trace the threads during a failure.

**Wrong guess.** That other builds on the machine took the CPU. With half of the machine kept for CI, it failed again.

**Fix.** The test judges a time, so it runs on four cores of its own. It took 585 s beside other work, so it cannot wait for the other such stages. Its seeds, queries and timeout are unchanged.
