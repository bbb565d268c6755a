# The launcher: whose pid is it, and whose port

**Problem.** `cluster.json` outlives the processes that it names, and `cluster down` must never signal a stranger. Tests
start dozens of clusters side by side, and stop and restart them on the same ports. The options were reasoned about; only
the chosen ones were built.

## Is this pid still our node?
| option | fails when |
|---|---|
| compare the start time in `/proc/PID/stat` | there is no `/proc`; a zombie also needs its own check |
| ask who holds the lock on the node's data directory | the directory was deleted under a running node, or the node has not yet taken the lock |
| **hand the node a locked file as its standard input** | never, that we know of: the lock exists before the process and ends with it |

The price is that the launcher will not stop a node that somebody restarted by hand.

## Ports
A port that is free now may be taken before the node binds it, or while the node is down. Peer ports are therefore drawn
from 20,000 to 32,000, below the range of outgoing connections, starting at random. That leaves clusters to clash with
each other now and then, which in a test suite is a failure now and then. So with `--port 0` a cluster gets a random
address in 127.0.0.0/8 to itself. With a given port it stays on 127.0.0.1, where people expect it.

## Founding
Only the first node of a cluster that was never founded gets `--init`. Ever after it gets `--join` like the others, so
that it rejoins if its disk is wiped. A restarted node cannot serve without a majority, so `restart` lets go of the
directory's lock before it waits, and waits only briefly while other nodes are down.

## Measured
One run, 400 nodes of 128 MiB on 32 busy cores (load average 62): all accepted SQL connections 2.3 s after `cluster up`
began, having put 10.6 MB on the wire, and `cluster down` took 0.09 s. The median idle node held 3.7 MiB of anonymous memory.
This was before the SQL binder, the planner and the operators were linked in. Of a lone idle node's 3.2 MiB, 1.8 were the
relocations of a position-independent executable. We keep those, and with them address randomization.

With everything linked in, one more run (load average 61 at its start): `cluster up` returned in 1.6 s for 400 new nodes,
and in 3.6 s when it reopened them with 0.1 GB of Larkspur loaded.
