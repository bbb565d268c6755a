# One judge of health, and progress as evidence

**Problem.** An outside test froze one node's file system for two minutes (`fsfreeze`, on 59cfdd3). Writes, and the reads queued behind
them, waited on every node until it thawed, and the node stayed `up`. Tying up one node's control threads did the same. Every detector that we
had listened to the transport's thread, which we had taken care to keep free of all work. So it answered pings for a node that did nothing else.

There were seven such detectors, each with its own clock and its own list: in the transport (two), the leader (three), `shards` and the executor.
An eighth for disks would have had to be taught to every list.

## Where verdicts are made

| option (all reasoned) | why not, or why |
|---|---|
| A node whose probe stalls stops answering pings, or exits | The least code. But it cannot say why, and under overload all nodes would leave at once. |
| A timeout on every call between nodes | A stage may rightly take minutes, so the timeout is either useless or fails good work. And each statement would pay it. |
| Gossip, as in SWIM, with vitals on the pings | No leader needed, but it spreads in several rounds of two seconds, and makes every idle ping longer. |
| Every node sends its vitals to the leader all the time | Simple, but 500 calls a second at the leader of 1,000 idle nodes. |
| **A node reports only a stall, and the leader then surveys nine peers** | Nothing is sent while all is well, and the comparison costs the same at any size. |

The `health` crate is two state machines without I/O: a `Monitor` on each node and a `Judge` on the leader. The old rules for silent nodes
([131](131-silent-nodes.md)), stragglers ([141](141-slow-nodes.md)) and links ([171](171-one-slow-link.md)) moved into them, and the self-check of failing disks went:
such a node is now unwell, and is given up like one that is down. Whether one *connection* is dead is still the transport's business.

## What counts as progress

- **The disk:** one byte overwritten in place and `fdatasync`, every two seconds. A new file and `fsync`, as the old probe of failing disks made,
  commits the file system's journal each time, and many nodes may share one disk.
- **A pool:** an empty task. Its wait alone would measure the queue, not a stall, so the wait starts again whenever tokio's count of a
  thread's busy time moves, which it does only between tasks.
- Probes are timed on the transport's thread, in its ticks. A paused process therefore finds nothing wrong with itself when it wakes.

## The leader's own disk

If the cluster is writing, Raft waits for the disk and its heartbeats stop, so the others elect a leader. But the old one cannot record the new
term, and believes that it leads for as long as the disk hangs. It would have swallowed its own reports. So a leader that has heard no majority
for two seconds takes no evidence. If the cluster is idle, Raft notices nothing: the leader convicts itself, says so, and hands over.

## What else waited for such a node

Finding it was half the work. These also had to listen to the verdict:

- an attempt of any age, since no connection breaks;
- a write that has its majority, which used to decide once how long to wait for the third replica, and then waited 30 s;
- fetches, top-ups and cuts;
- the slots of the node's own statements, which would have blocked the cluster's queue;
- and the node itself: segments that were offered to it would pile up in its memory, so it is asked only when there is no majority without it.

## Stragglers under overload

[Entry 146](146-threads-that-give-way.md) left a known bug: under overload, 12 to 30 sound nodes of 400 were quarantined. Blame was weighed against
the statements that *start*, and in an overload they end in bursts while few start. Now a straggler must also have been late four times as often, in
30 seconds, as the worst node for which there would be no room in quarantine. In the crate's test, with late nodes drawn at random for five minutes,
none of 8, 40 or 400 is quarantined, and a truly slow one among 40 or 400 still is. On 24 real nodes that shared one core for two minutes, no node got any verdict, but neither did any on 59cfdd3.
**It has not been measured on a real overload of 400 nodes.**

## Measured

On one busy machine, five nodes with a file system each, one of them frozen for 120 s while a client of another inserts:

| | 59cfdd3 | now |
|---|---|---|
| the insert waits, if it is the leader's disk | 120 s | 4.5 s |
| if it is a follower's | until the thaw | 5.2 s |
| `shardline.nodes` ten seconds on | `up` | `unwell` |
| 16 idle nodes: bytes a second for each, on loopback | 187 | 185 |
| their CPU, in ms a second for each (the later build also has two more pools) | 1.6 | 2.0 |

In the simulation, under reads and writes, the last statement that was held up ended 4.2 to 5.5 s after the hang (8 seeds: the leader, a voter
or neither, of three or six). The fault checker froze four disks for 25 s each while shards moved: none of 679 queries to other nodes failed.
An idle node now syncs its disk every two seconds. What that costs 1,000 nodes on one disk was not measured.

## What failed

- The first version asked an unwell replica when a write had no majority without it, and then waited for ever. A reader saw that, and so did the
  simulation with two hung disks. Now every request to an unwell node gets two seconds.
- Those two seconds can add up over the many segments of one commit. The fault checker saw a `COMMIT` take 19 s, which we put down to that. So a node whose disk
  has let one request down gets a tenth of a second.
- We first left the node's own clients waiting, since a load balancer would send no more. But the fault checker's clients choose a node at
  random for each statement, as a pool of connections does, and within 13 s nearly all of them were stuck on the one node. Now they get an error.
- The rule for stragglers at first quarantined two of 400 when an overload *began*, since four complaints are four times one. The peers' count now gets one added.
- With a hung disk, the first reason given is often "its control threads are stuck", because those threads write the segments that arrive.
  It becomes "its disk hangs" within two seconds.

## The pool that we forgot

An independent check stopped the two blocking threads of one follower's transport runtime, and for 28 s no node answered a statement. We suspected Raft of
waiting for that voter, which was wrong: the leader went on. Those threads write the catalog's files, and had no probe. Once the node's mirror has outgrown
memory it cannot advance without them, so every stage sent there waited for its version until the statement's deadline, and the error blamed nobody.
With a small catalog the same fault cost a second, which is why we had not seen it.

The pool is now probed, as `catalog`. And whatever keeps a node from a stage's version, it gives up after 10 s without progress and names itself, so the
statement goes to other replicas. That alone would have cost every statement 10 s, and the probe alone misses one stuck thread of the two.
