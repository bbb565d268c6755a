# Many stalls at once as a sign of overload: an attempt that was taken back

**The aim** was [833](833-an-uneven-overload.md). In the simulation, the disks of 8 nodes of 20 stalled for 12 seconds, all eight were blamed, and a write through one of them failed with 58000.

**What was built.** The judge counted the nodes that had reported a stall in the last ten seconds, less the failure domain with the most. While they were more than a tenth of the nodes, and more than four,
a node had to report its stall for 12 seconds to get a verdict, and verdicts of the last 3.5 seconds were taken back. The simulation above then passed in each of 60 seeds.

**Why it was taken back.** An independent tester ran it on 14 real nodes, and promises that had held were broken:

| Fault | Before | With it |
|---|---|---|
| Six disks hang for 11 s in every 16 | all six unwell after 6.9 s, and no long wait after that | never unwell; 21 of 111 statements waited over 7 s |
| Six nodes are starved of CPU | the longest waits were 9 and 13 s | 29 and 33 s |
| Six disks hang for good, the leader's too | the longest wait was 9.3 s | 21.1 s |
| Six disks stall and recover, and then one hangs | a verdict after 7.2 s | after 11.6 s |

In its favour: when the six disks of the first row held all replicas of a shard, 76 of 167 statements failed before, and none with it.

The first two rows could be mended by counting a node's stalls together, but an overload also comes in waves, so little of the gain would be left. The other two are the design itself:
for its first ten seconds, the judge hears the same from an uneven overload as from nodes that are sick and must be gone around by then.

**Not chosen either.** To give no verdict at all while many nodes stall. Only a disk that hangs is given up without one, so statements would wait for ever for stuck threads.
