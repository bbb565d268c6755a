# Voters that forgot: what is closed, and what cannot be

Journal 022 left three cases open, and the simulation found another.

## A wiped voter could stop the catalog for ever

An empty disk joined as a new node, which takes a majority. But of three voters a starting one needs both others, and of two
the majority is both. So a restart of the cluster with one disk wiped waited for a voter that no longer existed.

| Option (the first two only reasoned about) | |
|---|---|
| A command that forces new voters | It needs a person, and is the usual way to lose data. |
| A wiped node always keeps its id | Nobody would learn that its copies are gone, until it had looked. |
| **It keeps its id only if no majority answers for 8 s** | Chosen. An empty disk is the oldest possible copy, which the floor makes safe. |

If it has joined anew and the others restart before it votes, its address answers under a later id, and they count that as the
old voter's empty testimony. Two empty disks never count together, so two wiped nodes of three cannot outvote the third.

## An acknowledgment that its voter has forgotten: closed

The leader of five has voter 2's acknowledgment of an entry. Voter 2 is rolled back and asks 3, 4 and 5, who do not have it yet.
The leader then reaches 3, counts three, and tells the client. Now 2, 4 and 5 are a majority without the entry. We had thought the
second that a voter waits made this remote. The scenario needs only a cut of 1.2 s, and lost the write in 2 of 2 seeds.

Crash vectors (Michael et al., DISC 2017) would have the leader take the acknowledgment back, which openraft cannot do. Instead, with a
voter silent, a witness counts only if its vote names a node that testified. If not, the starting voter has the witnesses take on a
higher vote first, so that they turn the old leader away. They refuse while they still hear it, so a healthy leader is not deposed.
The price: a voter that reaches all but the leader waits until it does.

What remains is the same story for a *vote*: it was given to a candidate that no witness has heard of, and that is silent during
the restart and then finds its other votes. No fence can be set above a term that nobody knows.

## Two voters rolled back at once: cannot be closed for free

Of five voters, A, B and C have an entry. A and B are rolled back and C is silent. What A, B, D and E then see is exactly what they
see after a loss of power that destroyed C, with no disk rolled back. A rule that waits in the first case waits for ever in the second,
which is far more common. So we go on, and docs/failures.md says so.

## A founder rolled back to when it was alone, and cut off: cannot be closed

Its disk and all that it hears are those of a cluster of one that restarts. Only something outside both could tell them apart.

## The only voter that may stand was a term behind: closed

In 2 of 12 runs of the independent check, a cluster never came back after all of its nodes had restarted. Every node was up, and none was elected.
The disks were not kept, so we looked for a state with that symptom, and found one. The voter with the longest log is the only one that may stand.
If it learns its floor just before the others fence off a silent voter, their floor is a term higher than its own. They then refuse its pre-vote with an
error that names no term, and a pre-vote raises none, so it asks in the same term for ever.

Now a voter without a leader takes on the highest vote that its witnesses have. `the_only_voter_that_may_stand_catches_up_with_the_others_term` hangs
without that. **We have not shown that this was the cause of those two runs,** and eight local clusters that were wiped, drained, grown and killed in a loop
never hung. A voter without a leader now logs every witness's term and log, so that another case would explain itself.
[Entry 184](184-restarts.md) finds this deadlock in the simulation, and two more.
