# An uneven overload got sound nodes blamed

**How it showed.** 400 nodes of 128 MiB shared one disk and 32 cores, of which the host took 60%. A load of 7 GB through `COPY` failed with 58000, in both of two runs. In the second, whose logs were kept, about 2,000 threads were blocked
in the kernel, and the leader gave 172 verdicts, nearly all for stuck control threads. A restore of 100 tables into 400 nodes, beside three builds, failed likewise at its 59th table, and restored nothing.

`adb05c9` failed the same load in the same way, with 196 verdicts, so no fix since is the cause.

**Found by** a maintainer, who ran the load on 400 nodes.

On a machine that lost nothing to its host, the same load succeeded, and so did every statement of five minutes of faults after it. No node passed 58 MiB.

**Cause.** By reading: a node is unwell if it has waited four seconds, and four times as long as the median of nine peers. An overload does not reach all nodes at once, so its first victims stand out. Each verdict fails the attempts that wait for
that node, and their retries add to the load.

**An attempt** gave nodes longer while many had symptoms. It delayed the verdicts on nodes that were really sick, and was taken back ([851](851-many-stalls-are-an-overload.md)).

**Fix.** Such nodes still get their verdicts, but those fail no statement ([1040](../1040-a-verdict-is-advice.md)), and a load no longer causes the overload ([1041](../1041-pacing-and-shared-syncs.md)).

**Test.** The judge's test demanded that nobody be blamed while two fifths of the nodes stall for 12 seconds, which 851 shows cannot be had. In its place, [the simulation](../../crates/simulation/src/overload.rs)
stalls the same share for as long, and demands that every statement succeeds, also on the nodes that stall.
