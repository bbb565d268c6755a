# What 400 nodes showed of kept work

Both changes follow from the runs in [3040](3040-where-the-time-goes.md), on 400 nodes and 50 machines of two cores. **Neither has been run there since.**

## Busy nodes were taken for slow ones

With no fault, 28 attempts were dropped in two and a half minutes, and 30 sound nodes were quarantined. A node is slow if its heavy turns take three times their CPU time.
But heavy threads give nine tenths of a core to short statements on purpose, and those crowd now one machine and now another. The cause was read from the code and the logs, and not traced.

| Option (all reasoned) | Why not |
|---|---|
| Never count a wait for a core | A node beside a busy program, or under a quota, would no longer be left. |
| Judge nothing while short statements run | They always run, and a paused node or a slow disk would go unnoticed. |
| Subtract the CPU time of the node's own short threads | Seven eighths of that work were other nodes' of the same machine. |

So the wait for a core, which the kernel reports, counts a ninth, and only on a node that has run a short statement within five seconds. Any other delay counts in full.
The price is that a busy node beside a hog is left only once its turns take about 19 times their CPU time, where it was three.

## A step of 98 seconds was one wave

Every wave builds its broadcast tables again, and that might add only a twentieth. So one death could cost 62% of a statement. In four waves the same step took 104 seconds.
What a failure is expected to cost grows with the nodes and with the step's length. The allowed share now does too, up to the whole, which is what it is after a failure. On 16 nodes it starts to grow at a step of about three seconds, and is whole at a minute.

## Other faults

The simulator now puts a loss of power, a pause, a stutter, a hung disk, a disk that refuses segments and SIGTERM at six moments of a kept statement, and a death at every step of the build of a derived table. It found no bug.
A silent node or a hung disk added 3.4 to 5.1 seconds, which is the time to notice it. No turn takes any virtual time, so a slow node is only waited for there, and never left.

## Open

A death still discards the other nodes' part of the running wave, and the nodes that inherit its shards have a quarter or a half more work.
