# The catalog outlives its voters

**Problem.** With five disks gone, the rows on the other 395 nodes were lost too. No follower has the whole catalog, a segment's footer names no table, and small commits are only on the voters.

## Who keeps a copy

| option | cost | why not |
|---|---|---|
| Raft's learners | Two more nodes apply every commit, which is 40% more of the catalog's CPU | The leader removes learners that are due no vote, and idle voters retire. Both rules have had bugs, and would each need an exception |
| A checkpoint every few seconds | The state can have 1 GiB of inlined rows | It would be sent again and again |
| A location, as in S3 | A setting, and keys | It would protect nobody by default |
| **Two standbys that pull the log, and apply nothing** | Two requests a second each, while anything commits. Each entry crosses the wire six times instead of four | chosen |

A standby asks for the state once, and then for the entries after its last. It begins anew when its log outweighs its state, so it writes at most twice the log.
The leader keeps only 1,024 to 2,048 entries, which a busy cluster makes while a large state is still on its way. Our first sketch would then have sent the state for ever. So the entries go between the pieces of the state, and a recovery reads the file twice.

The leader confirms its term before each answer. So the time at which the standby asked is a true bound: it has every commit that was acknowledged before.

## How the other nodes go over

They have seen commits that no longer exist, in their copies of the catalog, their caches and their open transactions. Purging each of those would be a list that nobody keeps complete. So the process ends, and replaces itself.

| option | why not |
|---|---|
| A command or a flag on every node | It is 395 chances for a mistake during a disaster |
| Ask the seeds at every start | Each ordinary start would wait for dead seeds, and running nodes would never hear |
| **A mark in the lineage** | chosen |

Each end of a connection already names its lineage before anything else. A recovery adds a mark, so nothing passes between the old history and the new, and whoever meets a longer list of marks knows which way to go.
A voter of the old history does not go over by itself, since its disk has the lost commits.

The recovery skips 2³² versions and intents, because those name folders and files. A node's memo may name a skipped version with any digest, as when a leader was elected in the lost seconds. That is accepted, since the lineage has done the memo's job.

## Shards on voters alone

We had reckoned with 0.15% for some shard of 400 nodes to lie wholly on the voters. **That was wrong: it was certain.** The first shards are laid out on neighbours, and the first five nodes vote.

| nodes | 10 | 11 | 16 | 25 | 400 |
|---|---|---|---|---|---|
| shards on voters alone | 4 to 6 | 6 | 4 to 5 | 3 | 3 |

| option | why not |
|---|---|
| Choose other voters | The votes would move during the first load, which is when the catalog is busiest |
| Another first layout | It is part of the state machine, does not know the voters, and helps no existing cluster |
| **The rebalancer trades one replica with an equal shard** | chosen: two replicas move for each such shard, and no node's load changes |

With fewer than ten nodes the others would have to hold more than their share, or nearly so. There the rule is off, and the command says how many shards are affected.

## Checked

In the simulation, ten nodes commit to three tables at once while all voters lose power. In half of the runs the standby has been down for twelve seconds, in which files were written and the leader changed. Every recovered cluster had a prefix of the commits, none in part, and all that were two seconds older than the standby's last contact.
