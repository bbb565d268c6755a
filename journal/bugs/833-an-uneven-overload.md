# An uneven overload got sound nodes blamed (open)

**How it showed.** 400 nodes of 128 MiB shared one disk and 32 cores, of which the host took 60%. A load of 7 GB through `COPY` failed with 58000, in both of two runs. In the second, whose logs were kept, about 2,000 threads were blocked
in the kernel, and the leader gave 172 verdicts, nearly all for stuck control threads. A restore of 100 tables into 400 nodes, beside three builds, failed likewise at its 59th table, and restored nothing.

`adb05c9` failed the same load in the same way, with 196 verdicts, so no fix since is the cause.

**Found by** a maintainer, who ran the load on 400 nodes.

On a machine that lost nothing to its host, the same load succeeded, and so did every statement of five minutes of faults after it. No node passed 58 MiB.

**Cause.** By reading: a node is unwell if it has waited four seconds, and four times as long as the median of nine peers. An overload does not reach all nodes at once, so its first victims stand out. Each verdict fails the attempts that wait for
that node, and their retries add to the load.

**An attempt** gave nodes longer while many had symptoms. It delayed the verdicts on nodes that were really sick, and was taken back ([851](851-many-stalls-are-an-overload.md)).

**Test.** `an_overload_that_stalls_two_fifths_of_the_nodes_first_blames_nobody` in the [judge's tests](../../crates/health/src/judge/tests.rs) is expected to fail. It replays the symptoms, not the load.
