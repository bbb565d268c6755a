# Three ways not to come back

**Problem.** Twice in 74 restarts of all nodes, the independent check saw a cluster elect no leader. Entry 132 mended one deadlock
with that symptom, found by thought, and could not say whether it was the one. The simulation's random faults had never met it: they
restart all nodes rarely, and always in the same instant.

So `restarts.rs` does nothing else. It joins, drains, wipes and rolls back nodes, and then restarts all of them, with writes under way and
with gaps of up to 1, 20, 300 or 1,500 ms between the nodes. A seed has eight restarts. There are no rows, which makes it cheap.

| Deadlock | Seeds that hung | Now |
|---|---|---|
| Two empty disks among the voters | 11 of the first 32, as far as we looked into them | A wiped node serves only once its old vote is gone. If there are two all the same, the rest go on once all of them have testified, if they meet every majority. |
| A drained leader has the longest log | 2 of about 330 | Only voters' logs set a floor. |
| The only voter that may stand is a term behind (entry 132), with its fix taken out | 6 of 512 | Those seeds pass with the fix. |

**Two empty disks.** A wiped node joins under a new id, and served at once if five others voted. Its old id was still one of the five. Whoever then
wiped the next node and restarted the rest had two empty voters, which never counted as witnesses, while each of the other three needed three.
That rule doubts the voter's own disk. With two empty disks in sight it has nobody left to wait for, so it now counts its own.
Two of three still stop the catalog, since the third may lack a commit.

**The drained leader.** It appends a few entries after giving up its vote, and the power fails before anybody else has them. It still
testifies, so all voters take its log as their floor. None of them may stand, and neither may it. A floor is safe because the witnesses
meet every majority of the *voters*, so the log of any other node adds nothing. We had asked "all who might know", as the safer side.

With all three mended, 2,448 fresh seeds passed, and no restart took more than 16 s. So did 100 that begin with two or three nodes.

## Was it the one?
We cannot prove it, since the disks of those two runs are gone. But their records rule out the two new deadlocks as far as they go: the last
emptied disk was 27 s or more before, and the drained nodes were switched off. The third needs only a voter that is late to answer, and with its fix
taken out the simulation shows just the state that entry 132 had guessed.

## Wrong guesses
The first 11 hangs came with that fix taken out, and we took them for its proof. They were the empty disks.
