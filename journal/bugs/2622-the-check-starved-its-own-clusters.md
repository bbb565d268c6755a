# The check starved its own clusters

**How it showed.** The stage `promises` failed at least twice, once with no answer for 55 seconds. No record was kept, so what follows is a likely cause, and no proof.

**What we ruled out.** Slow syncs of the shared disk: each node's ext4 is in memory. Only the record and the logs were on that disk ([2620](../2620-tests-keep-their-clusters-in-memory.md)).

**What we saw.** CI ran six clusters on ten cores. With its clients, one uses 2.3 when it can. These are single runs of one cluster's faults at 2668466f, on a busy machine.

| Cores for each cluster | Operations | Slowest wide join | Slowest large `COMMIT` on a sound node |
|---|---|---|---|
| 1.3 | 5,003 | 33 s | 41 s |
| 4 | 8,132 | 14 s | 13 s |

The commit of 41 seconds came after an empty disk and a drain, when it must copy about 2,000 small files ([1042](1042-a-commit-waited-twice.md)).
It succeeded. But had the next fault hit its node, it would have ended in an error after over 30 seconds, and that fails the stage.

**Tried, and undone.** We ran one cluster for each three cores at a time, in two rounds of three. That passed once, in 383 seconds. A review objected that it eases a fault test after a failure whose cause is unproved,
and mends nothing. So the check runs six clusters at once, as before.

**Left.** Such a commit is still slow on a starved machine, and can fail the stage there. The known issues list it.
