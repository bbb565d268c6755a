# Snapshots and the feed without the voters' disks

**The problem.** `SELECT 1` took 1.9 ms of CPU and 14 packets, half the packets of a small join. Beside 200 commits a second, each snapshot is also newer than most nodes' copies of the catalog, so a fetch first waits for a pull.
Both went through things that wait for a sync of Raft's log: the library's one task, a lock on the state, and two threads. The voters' disk threads were 9 to 11% of the live workload's CPU, and 16 to 25% of a transaction's.

The floor is one message to the leader, two to followers, and their answers. A pull needs about a kilobyte that the voter has just had in its hands.

| change | why it is safe |
|---|---|
| The leader asks a bare majority whether it has cast a later vote, and they answer from memory: 4 messages in place of 8 | A commit is acknowledged only once the leader has applied it. The leader must have applied an entry of its own term, and change no voters. A vote counts as cast before it is written. In any doubt the library's way is used |
| A voter keeps the last megabyte of small commits, and answers pulls from that | Any other kind of version empties it. The tests of the feed compare each such answer with the one from the rows |
| In a stream of commits, a pull that has taken 15 ms also goes to the leader | Any voter may answer a pull |
| The state is locked only once the write has its turn at the file, and the catalog has five threads for the disk | |
| The last 128 KiB of the log stay in memory | They are added after the sync, and dropped before any entry is removed |

On three nodes whose disk was saturated by other work, the median `SELECT 1` fell from 8.4 to 1.5 ms (60 statements, one run). The changes were not measured apart.

**Rejected:** a leader's lease, which would spare the followers but puts a clock into the safety of reads. **Not built:** a file of its own for Raft's log. Each append still writes the state's dirty pages too, some dozens for a commit of five tables.

**What failed.** At first a leader confirmed from memory even while most voters' disks hung. That is right for reads, but a write takes a refused snapshot for the sign that it cannot commit. The simulation found an error
that came after 27.4 s, where it allows 27. Memory now answers only while Raft's own heartbeats have reached a majority within a second.
