# A voter restored with its memory

**How it showed.** In the simulation, two of three voters were put back to live snapshots, elected a leader, and denied a confirmed view.

**Cause.** Only a process that starts asked for a vote fence.

**Fix.** `voter/absence.rs`. The running voters pass a common clock along with Raft's messages, which each advances by its own steady clock. A voter stops Raft, before it acts on another message, and goes through the vote fence again if

- it hears a reading more than 5 seconds ahead of its own. So one voter that was not restored, or was restored to another moment, gives it away;
- its wall clock and that of the next voter that it hears have both been set forward;
- its steady clock shows a pause of over a minute.

A message that is over 30 seconds behind is refused, so that followers take no entries from a restored leader. [417](417-what-no-voter-can-tell.md) has what is left.

**Test.** `simulation`, in `restores.rs`: one for each sign, which fail without the fix, and two for false alarms. The simulation cannot copy a process, so a paused one stands for the snapshot, and a clone for what it forgot.
The refusal of a restored leader has only a unit test, and nothing ran on a real virtual machine.

**Cost.** Availability: a voter that was frozen for 5 seconds, or paused for a minute, now counts as restarted. If another of three is down then, the catalog waits for that one, or for `shardline gone`.
The wire format changed: every message between voters has a few more bytes. [426](426-what-false-alarms-cost.md) has runs on real processes.

**Weighed and left.** Peers that remember how far each voter had come add nothing: those that know are the ones out of reach. A disk that is not what the voter last wrote already fails its page sums.
A first version let a message that had been waiting in the snapshot clear the doubt about a wall clock. Now only a later one does.
