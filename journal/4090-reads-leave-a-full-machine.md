# Reads leave a full machine

**Problem.** On 400 nodes and 50 machines the mix was full at 36,000 joins an hour, with a third of all cores idle ([3244](3244-where-the-time-goes-with-even-groups.md)). Every query needs every machine, so the fullest sets the pace.
In a later run at 40,000 an hour, one machine was 99% busy in every second, the next eight 79 to 88%, and the median one 71%. Of those nine, four had a voter.

**Wrong guess.** That the fullest machine is a voter's. In that run it was a slow one, whose host also withheld 13% of its time. So a fixed discount for voters would have missed it, and the load has to be measured.

## How an attempt names other owners

| option | |
|---|---|
| Put the machine's nodes among the avoided | It moves all or nothing, and writes distrust those nodes |
| Send the shares, and let every node work out the owners | 137 nodes repeat the search, and it can never change within a rolling upgrade |
| **Send a list of exceptions to the group's or the usual assignment** | Two bytes for each shard: 70 to 100 bytes before compression in the cases below. A node applies it in one pass |

The list replaces the upper half of the group's byte, which named one hot shard ([2921](2921-a-hot-shard-is-read-on-its-replicas.md)). That code is still read, since release 0.9 sends it during an upgrade. Hot shards do not move until that upgrade is complete.
A fetch's calls carry no list, since they name their shards.

## How the load is known

| option | |
|---|---|
| Busy nodes tell their coordinators, as for hot shards | With 300 coordinators and 11 queries a second, almost none knows. And a node's threads show neither its neighbours' work nor the tunnel's |
| Every node reports to the leader | 400 calls a second to one of the fullest machines |
| By failure domain | A domain may be a zone of many machines, or a third of one machine |
| **The leader asks one node of each IP address for the kernel's counters of its cores** | 50 small calls a second, and only while statements come. One machine is asked nothing |

The leader keeps one share for each machine, and adds a fifth of the machine's distance from its target to it every second. The coordinators only apply the shares, so there is nothing for them to swing on.
They are sent with the snapshot, at 7 bytes a machine, and only while one is above zero. The same nodes always go first, so that few more replicas cache their shards. Each query only draws the rounding.

## What moved work costs

On all nodes it costs nothing. But a replica group has one replica of each shard, and the ring spreads a node's twelve shards so that it takes six other nodes to cover them. Each of those pays for its messages and its copy of every broadcast.
On the map of 400 nodes, in the mean of the three groups:

| shed | nodes | shards left on each of those machines, of 32 | most on another |
|---|---|---|---|
| nothing | 137 | 32 | 34 |
| all of one machine | 148 | 0 | 45 |
| 30% of five neighbouring machines | 164 | 24 | 38 |

To give away only the two sets of four shards that have a common heir would waste about as much for each unit of relief, by arithmetic, and the full machine's node would still be waited for. So whole nodes drop out.
Because of this cost a machine may stay 8 points above the median, and all together shed at most a twelfth of the work.

## On a model, with the first controller

A model: seven machines of one core with six nodes each, Larkspur at 2 GB, and joins that arrive at random, each checked. A process of high priority takes a part of some cores. Compilers shared the host, and the CPU for the same work differed by a fifth between runs.
They also fill all idle time, so the nodes were shown counters of the model's own processes. Each row is one run of 15 or 20 s, after 12 s or more at a lower or the same rate. Waits are the median and the slowest 1%, in seconds.

| other work | joins a second | | short | medium | fullest and median machine | nodes | kB a query |
|---|---|---|---|---|---|---|---|
| 45% of one core | 25 | before | 0.11, 2.0 | 0.69, 3.1 | 94, 49% | | |
| | | after | 0.07, 0.54 | 0.14, 1.2 | 72, 58 | | |
| | 32 | before | 0.46, 1.6 | 0.96, 2.7 | 97, 52 | | |
| | | after | 0.09, 0.49 | 0.20, 0.62 | 77, 70 | | |
| 45% of one, 30% of another | 28 | before | 1.4, 3.3 | 2.0, 3.4 | 99, 52 | 14 | 628 |
| | | | **0.07, 0.65** | **0.20, 1.1** | 90, 47 | 14 | 630 |
| | | | 1.2, 4.4 | 2.3, 6.2 | 98, 55 | 14 | 631 |
| | | after | 0.08, 0.46 | 0.19, 0.91 | 75, 66 | 21 | 729 |
| | | | **0.13, 1.2** | **0.58, 2.0** | 83, 77 | 20 | 724 |
| | | | 0.19, 1.8 | 0.52, 2.2 | 83, 77 | 20 | 718 |
| 14 nodes, no groups; 45% of one core | 60 | before | 4.6, 9.2 | 5.2, 10 | 100, 63 | 14 | 400 |
| | | after | 1.4, 2.1 | 1.6, 2.2 | 94, 88 | 13 | 397 |

The second pair of the middle rows is worse after the change. With two of seven machines shedding, the groups grow by half, and with so little data most of a query's cost is for its nodes. That is near the point where relief stops paying.

With no other work, 14 nodes used the same nodes and bytes as before. Near their limit, the slowest 1% of short joins waited 0.5, 2.0 and 2.3 s before, and 1.2, 4.0 and 2.1 s after. No shard moved in those runs, and we take the difference for the host's noise. That is not shown.

## On 50 real machines

**The first controller failed there.** It had a target of at least 60%, moved half again as fast, and could shed an eighth of all work. These machines lost 12% of their time to their hosts, and single ones up to half.
At 40,000 joins an hour the slowest 1% of short and medium joins waited 16.5 and 28 s. Twenty machines shed, groups had 185 nodes, and there was always a machine at 100%, most often an heir. The history showed why:

- **Heavy queries did not move at all.** They queued for 17 s, and the loads that came with their snapshots lasted for 10. So the shares rose until the short queries alone had moved that much. A statement now asks again after a wait.
- A machine that was full itself still took shards from one with a larger share. It now refuses them, more often as its own share grows.
- A machine shed 85% at 6,000 joins an hour, when it was 55% busy. The target is now at least 70%, and at most a fifth of the machines are above it.

The second controller ran on 440 nodes at 33,000 joins an hour, against the same program with the controller switched off, on the same arrivals. Each is one run of 45 s, of a moderately optimised build.

| | short | medium | heavy | the fullest machines | the median | MB sent |
|---|---|---|---|---|---|---|
| off | 1.6, **9.7** | 9.8, 23 | 11.4, 23 | 98, 98, 97, 94% | 68% | 8,115 |
| on | 1.2, **12.1** | 9.2, 18 | 12.2, 17 | 91, 91, 90, 89% | 76% | 9,527 |

**So it evens the machines out, but gains little there, and the aims are missed.** On the model with two busy machines, at 28 joins a second, the slowest short joins waited 0.37 and 0.89 s with it, and 1.0 and 1.4 s without. At 22 a second it was 0.72 and 0.70 s, against 0.43 and 0.92.

What stands in the way:

- Moving work within a group costs 12% more CPU in all, which takes back most of what the fullest machines gain.
- The fullest machine changes within seconds, as the hosts' other guests come and go. In all but two spans of 3 s some machine was 100% busy, and the fifth fullest mostly over 90%. A controller that must wait for queries of 4 s cannot follow that.
- Those machines were 32% busy at 6,000 joins an hour and 65% at 24,000, so 40,000 would take about 95% of all their cores.
- Heavy queries queue for 5 to 13 s. But the short ones queued for 0.04 s and *ran* for 1 to 8, so more tickets would only share the same full machines further.

To gain more, a group must be able to lose a node without taking in six others. That needs a layout in which nodes share most of their shards with the same two others, which in turn gives a lost node only two heirs.

## What is left

- Writes keep their owners, and a running attempt keeps its own. So a long statement is not helped.
- Work of a low priority counts as busy, and a container's quota is not seen.
- The check under faults has a full machine among its stalls. On our crowded host all cores were always busy, so it passed without moving a shard. The simulation does move them.
