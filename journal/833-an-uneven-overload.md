# An uneven overload got sound nodes blamed (open)

**How it showed.** 400 nodes of 128 MiB shared one disk and 32 cores, of which the host took 60%. A load of 7 GB through `COPY` failed with 58000, in both of two runs. In the second, whose logs were kept, about 2,000 threads were blocked
in the kernel, and the leader gave 172 verdicts, nearly all for stuck control threads. A restore of 100 tables into 400 nodes, beside three builds, failed likewise at its 59th table, and restored nothing.

`adb05c9` failed the same load in the same way, with 196 verdicts, so no fix since is the cause.

**Found by** a maintainer, who ran the load on 400 nodes.

**Cause.** By reading: a node is unwell if it has waited four seconds, and four times as long as the median of nine peers. An overload does not reach all nodes at once, so its first victims stand out. Each verdict fails the attempts that wait for
that node, and their retries add to the load.

**Mended in part.** Since [851](851-many-stalls-are-an-overload.md), stalls on more than a tenth of the nodes get no verdict for 16 seconds. The load above has not been run again, so we do not know that it now succeeds.

**Left.** An overload that stalls only a few nodes for its first 10 seconds. Until then the judge hears just what it would if those were sick, and sick nodes must have been gone around by then. So no judge can keep both promises.
Nodes that stand out for 16 seconds are blamed too, however many they are, since statements would otherwise wait for ever for threads that are really stuck.

**Test.** `an_overload_that_stalls_a_tenth_of_the_nodes_first_blames_nobody` in the [judge's tests](../crates/health/src/judge/tests.rs) is expected to fail. It replays the symptoms, not the load.
