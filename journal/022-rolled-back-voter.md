# A voter that may have forgotten

**Problem.** A voter on an old copy of its disk cannot tell. With a lagging voter it is a majority of three that never saw a
committed entry. With the rule below switched off, our test of exactly this formed that majority.

## Options (reasoned about)

- **A new id at every start.** Safe, but it needs a leader, so a whole cluster could not restart.
- **A counter outside the disk.** There is no such place on an ordinary machine.
- **Ask the others at every start.** Chosen. The highest vote and last entry that they report are the node's *floor*.

## The rule as built

It goes further than the design, which only withheld votes.

1. Raft does not start before the floor is known, and the highest vote is first written to the disk. A voter that merely
   withheld its vote could still help a deposed leader to commit.
2. It asks enough others to meet every majority that it can have been part of: 1 of 2 voters, 2 of 3, 2 of 4, 3 of 5. The voters
   are those of the most recent account, since its own may be from a smaller cluster.
3. It votes for nobody whose log is behind the floor, itself included, and never again in the floor's term.
4. The floor's entry may be uncommitted and die with its only holder. So after four seconds without a leader it asks again.
5. A disk that names no other voter listens for 1.5 seconds first, for a leader or a restarted member.

A damaged file is set aside and the voter starts with none, which is just the oldest possible disk.

**The price.** Of three voters, one cannot restart while another is down: the catalog waits for the third. Five can.

## How we know

A test goes through every majority and every set of reachable voters, for 2 to 7 voters, with the real rule, and finds no case in
which an entry or a term is lost. Without the rule it finds some. Tests over real sockets roll back a follower, a leader and
a founder. openraft's own storage suite passed once against our log and state machine; it is not among our tests, because it needs
a conversion to node ids that nothing else should have.

## What failed

A restarted voter reported itself up as soon as its feed had caught up, which could be before it had asked for its floor. If
the next voter was stopped in that moment, as a rolling restart does, two running voters of three had no majority. A fault test
hit this on a busy machine. A voter now reports itself up once its own Raft runs and has caught up.

A founder rolled back to when it was alone learned from the leader who the voters were, but not where. It got its second witness
only if that voter happened to call it, and otherwise waited for ever: 7 of 8 runs on a busy machine. Answers now carry addresses.

## What it does not cover

Journal 132 closes the second for entries, and says why the rest stays open.

- Two voters rolled back at once, when the voters that remember cannot be reached.
- A voter that is stopped, rolled back and started while a vote or an entry that it had accepted is still on its way to the
  others, and that cannot reach the sender (Michael et al., DISC 2017). It waits a second for *all* voters, which narrows this.
- A founder rolled back to when it was alone, started with no address to join, and cut off from all others.
