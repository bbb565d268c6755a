# Faults within a second

**The problem.** The slowest 1% of a minute is 0.6 s of it. To keep that within 1 s, a fault may stop statements for about 1.5 s. An election took 3 s, and finding a silent node takes 3.5.

**Shorter timers** were rejected. They would mistake every stall of a busy machine for a failure, and cost idle traffic. Both changes below act on evidence or are harmless when wrong, so the timers stay.

**A dead leader's machine says so.** Its kernel closes the connections and refuses new ones. A voter that sees both gives up the lease, and the voters stand in turn, 60 ms apart, with the usual pre-vote.
The library never renews a lease that was given up, so a voter that hears from that leader again refuses pre-votes by itself.

| the leader is killed beside 25 joins and 6 commits a second; 16 nodes on a busy machine, one run of 20 s each | before | after |
|---|---|---|
| from the kill to the next leader | 3.39 s | 0.085 s |
| longest join | 5.04 s | 0.18 s |
| longest transaction | 5.93 s | 0.27 s |

**A lookup needs no verdict.** It changes nothing, and any replica will do. After 250 ms its shards are asked of other replicas too, and whichever answer is whole first counts. Other lookups avoid that node for a second.
No second call is made if the other replicas are late as well, so an overload is not doubled. Pulls of the feed have the leader as their second source ([1582](1582-snapshots-and-the-feed-from-memory.md)).
This is tested only in the simulation, with one node cut off.

**Still missed.** A leader that is cut off or loses power stops new statements for 3 s. Queries with ordinary plans wait 3.5 s for any silent node. A lost domain and added nodes were not measured at the full rates.
