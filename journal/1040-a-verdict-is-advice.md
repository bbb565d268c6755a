# A verdict is advice, and only the end of progress fails a statement

**Problem.** An overload that reaches some nodes first gets them called unwell, and statements then failed with 58000 ([833](bugs/833-an-uneven-overload.md)). [851](bugs/851-many-stalls-are-an-overload.md) shows that no judge
can tell that from sickness within ten seconds. So we left the judge alone, and looked for every place where a verdict could end a statement.

| Before, a verdict | Now |
|---|---|
| turned the node's own clients away after two seconds | One stall must have lasted 14 seconds. On a badly starved node, the statement must not have advanced for 12. |
| failed each running attempt, once for each unwell node, and those failures used up the deadline | An attempt is dropped only if each of the node's shards has a better replica. That is a *move*: it goes around all unwell nodes at once, and never ends the statement. |
| on all replicas of a shard was an outage, also for statements in the queue | The best of them is used. For the queue it is no outage while one makes progress. |
| ended every copy, fetch and cut after two seconds | It still does, so that others are tried. If that leaves too few copies, or no source, the node is asked again with patience. |

**What progress is.** An unwell node already sends its probes' waits to the leader every second. If its longest stall is shorter than in the last report, or gone, then the sync, read, write or task that it was stuck in has ended.
The bulletin names those nodes. Each monitor counts from the last such word, so a lost bulletin or leader can only bring an error sooner, and never makes a hang.

**A limit on moves.** In a load of 400 nodes, one verdict started 12 `COPY`s again, and six started 71. So a statement throws away more than four seconds of work only twice. The price: a third node that hangs under one long
statement is left after 16 seconds, not 10.

| Option (all reasoned) | Why not |
|---|---|
| Count each stage's rows, and send that up its tree | Messages for every long stage on every node, and a stage that waits for one node still moves rows on the others. |
| Let whoever waits ask the node itself | Hundreds of nodes would call one that is overloaded already. |
| Let the node hang up after 16 seconds, as it does without a verdict | That also ends its reports, and its own clients' statements that need no disk. It does not cover stuck threads. |
| Go by the verdict's age | A verdict lasts until the probes have been prompt for ten seconds, so in waves it grows old while work gets done. |

**Measured** on 14 real nodes that shared four cores of a very busy machine, with the faults of 851. A statement went to a sound node every 0.4 seconds, and a third as many to the sick ones.
The two builds ran side by side. Each cell has the seconds until all verdicts were in, and then the longest wait on a sound node.

| Fault | 851, "Before" | `b0da9c4` | Now |
|---|---|---|---|
| Six disks hang for 11 s in every 16 | verdicts 6.9 | 8.4; 7.7 | 8.6; 7.9 |
| Six nodes are starved | waits 9 and 13 | 8.4; 7.6 | 5.3; 3.6 |
| Six disks hang for good, the leader's too (three runs) | wait 9.3 | 6.7 to 8.4; 7.8 to 8.3 | 6.1 to 11.0; 7.3 to 9.9 |
| Six stall and recover, and then one hangs | verdict 7.2 | 5.0; 7.1 | 4.5; 6.7 |
| The first, on all replicas of a shard | 76 of 167 failed | 66 of 166 failed | **0 of 166** |

In the first, second and fourth, 18 statements on the sick nodes failed before, and none now. They wait longer in return: up to 12.6 seconds, against 8.3.
Two earlier runs of the new build, on a machine that was busier at times, were worse: verdicts after 9.4 and 10.8 seconds in the first row, waits of 15.6 on sick nodes, and in the third row one wait of 12.8 that we could not explain.
The rules of the judge are unchanged, and its times vary with the peers that it draws.

**What failed.**

- At first a move was no failure at all, so the coordinator did not watch the catalog during the next attempt. With most disks hung, an error then took 30.2 seconds in the simulation. With the watch it took 29.2, since each of its calls
  had all the time that was left when the attempt began. The many attempts of before had hidden that. Now that time shrinks.
- On a node that hardly runs, a transaction now got as far as its `COMMIT`, which waited 12 seconds more: 33 in all. A commit there now gets the two seconds that other statements get.

**What is left.** A commit that compares deleted rows still gives up after a stall of 6 seconds, since a test demands its error within 10. A query that is coordinated by a badly starved node gives up at 12 seconds, although it may
be moving: only a `COPY` reports its rows. And a single call that takes 14 seconds ends its node's own statements, even while other syncs end.
With all syncs taking 2 seconds on two nodes of five, a write through one of those two succeeded only after 36 seconds, where none had waited over 5.5. We do not know what it waited for.

## Two moves were too few

The limit of two costly moves left a third sick node after 16 seconds, where 10 are promised. What sets an overload apart is that its verdicts are many, close together, and lapse.
So a statement also moves if its attempt has run for 20 seconds or all earlier verdicts still stand, for up to five nodes, each once. That last bound is what makes every statement end.
