# Rolling upgrades

Builds with different wire versions refused each other, and nearly every change raises that version. So every upgrade stopped the whole cluster.

| option | cost |
|---|---|
| Each connection agrees on a version, and the newer build keeps the older types and converts | A second copy of some 300 types for each release, which only keeps old builds running |
| An encoding with tags, such as protobuf | More bytes in every plan and report, which on 400 nodes are most of a small query's. And an old node that skips an unknown field of a plan gives a wrong answer |
| **The wire only grows, as stored formats do** | A struct cannot gain a field. A release that needs more says so, and is a full stop |

The hello now names the *oldest* version since which the wire has only grown. So the older build, which cannot know what comes later, needs no rule but equality.
A test compares the wire's description with that of each saved release from that version on. It is stricter than the one for stored formats, since an old node must also read what a new one writes:
a changed encoding of rows, or new time zones, ends the series. Keeping two editions of the zones and choosing by the cluster version would lift the latter, and was not built.

No test checks that a new variant of a plan waits for the cluster version. If that is forgotten, the old node refuses the message and the statement fails. It cannot misread it.

## One run

The second build differed from the first only in its numbers: wire 21, catalog 15, cluster version 4. Six nodes were restarted one at a time with `cluster restart`, under
`bench --workload live --gb 0.1 --joins 20 --commits 10`, whose clients used a node that was not being restarted.

None of 1,242 joins and 659 transactions failed, and 126 checked answers and 128 snapshots were right. The cluster version stayed at 3 until the last node had started, and then rose.
The slowest 1% of the joins waited 0.45 and 0.53 s, and of the transactions **2.3 and 1.4 s**, where the aim is 1. The builds were barely optimised and the machine had a load above 150, so those say little.
