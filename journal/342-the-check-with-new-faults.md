# The independent check, with new kinds of faults

Somebody who had read the documents and not the code listed the promises, and recorded clients under load while nodes failed. Most of the effort went into faults that
`check/` does not have: stuck threads in each pool, starvation of CPU, slow and full disks under a large catalog, links that lose only large packets, and clones at awkward moments.

| code | operations | faults |
|---|---|---|
| `e76672c` | 151,000 | 127 |
| `71bab0b` | 286,000 | 141 |
| `ffbc1e5`, with the loader's newer library | 296,000 | 225 |
| `de678d4` | 265,000 | 181, of which 8 on real machines, with a loss of power on all |

No run showed a wrong row, a lost write, or a node above 110 of its 128 MiB. Every breach was a stall or a needless error.

## Found and mended

| Breach | Before | On `de678d4` | Cause |
|---|---|---|---|
| One voter's stuck catalog threads stop the cluster | 3 of 3 | 0 of 5 | That pool had no probe ([310](310-one-judge-of-health.md)). We had guessed at Raft. |
| Moving a voter stalls every node for 15 s | 3 of 3 | 0 of 4 | A connection to the old address was kept alive by answers from the new one ([300](300-incarnations.md)). We had guessed at Raft again. |
| One node out of file descriptors fails the others' queries | 3 of 3 | 0 of 2 | The statement was not tried on other replicas. |
| Three emptied holders block writes to all tables | 2 of 2 | 0 of 2 | New replicas waited for the lost segments. |
| A link that loses large packets gets no detour | 1 of 1 | 0 of 2 | Probes were small ([316](316-one-lost-link.md)). |
| `shardline load` fails on a large catalog | always | never | It asked `pg_catalog`. |

## Still broken on `de678d4`

| Fault | How often | What clients saw |
|---|---|---|
| The leader's disk fills, under a large catalog that keeps changing | 1 of 2 | The other nodes finished one read and no write in 25 s. |
| Three of five disks hang | 3 of 4 | Sound nodes gave neither answer nor error for all 45 s. |
| A node gets 1% of a core | 4 of 4 | Others waited 8 to 23 s, and its own clients up to 39. |
| All links of a node lose large packets | 2 of 2 | Its errors came after up to 36 s. |
| A node's disk is full | at least 2 of 7 | Its own reads failed with 53100 after 20 s, although replicas remained. |
| Six nodes are linked only as a ring or a star | 2 of 2 | They nearly stopped, with 58000. Five nodes kept serving. |

A slow disk on the leader failed others' writes after up to 41 s on the code before, and did not in one try on this. Stuck `control` threads are reported as a disk that hangs.

**Both long runs of `check/run.py` failed,** on seeds 94001 and 94002, with "waited for a hung disk". The other nodes had answered all that they were sent within 6 s. But clients choose
their nodes at random, and in the first run all five readers were waiting on the hung one; in the second, the writes that succeeded were of kinds that the verdict does not count.
So the check is wrong here: it needs a reader and a writer that stay with each node. It has not been replaced yet, and neither seed was run again.

**Not checked:** builds of different formats, hostile clients, the catalog's limits, more than eight nodes, and clones of two voters at once.
