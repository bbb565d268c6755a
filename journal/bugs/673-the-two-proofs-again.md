# The two proofs, read again

[417](417-what-no-voter-can-tell.md) stands. Each way around it changes an assumption, and none is sound by default.

| For a first node without `--join` | Why not |
|---|---|
| Listen for longer | A partition, or a cluster that is still down, outlasts any bound. |
| Serve reads only, until some word | A stale read is a wrong answer too, and a cluster of one would need that word at every start. |
| Demand `--alone` or `--join` | It is the ceremony that a cluster of one must do without. And a restored machine has its old options too. |
| Let nodes join only one that has `--join` | The same: the option goes back with the machine, or is left out at the next start. |
| Keep a trace of the peers outside the data directory | It goes back with the machine. For a directory that is restored alone it would help, but there is no place for it: the service in the operators' guide can write nowhere else that lasts. `--join` is that trace. |

| For voters that are restored with their memory | Why not |
|---|---|
| A new leader waits for all voters, or asks the nodes without a vote | Then the loss of one node stops the catalog, or the answer is optional and a partition withholds it. |
| Read a generation id from the hypervisor | It is an input that the proof leaves out, and would notice such restores where there is one. It was not tried: it is particular to some hypervisors, and nothing here can test it. |

**Other faults that were tried in the simulation, and lost nothing:** `identity`, `memo` and `voter.redb` each old or missing on all voters but one; power cuts at random moments of the recovery, and around `shardline gone`;
the return of a node that was written off; and restarts at shuffled addresses. They are in `single_files.rs` and `addresses.rs`.
